#include <gtest/gtest.h>

#include "net/link/endpoint.hpp"
#include "swarm/wire/note_stream.hpp"

namespace kestrel::wire {
namespace {

Bytes written(const std::vector<Note>& notes) {
  Bytes bytes;
  Writer out(bytes);
  for (const Note& note : notes) write_note(out, note);
  return bytes;
}

TEST(Messages, ADataHeaderHasTheDocumentedBytes) {
  Bytes bytes;
  Writer out(bytes);
  DataHeader{
      .recoded = true, .request = 0x0102, .group = 3, .sequence = 0x0405, .stamp = 0x0607, .half = rate::Half::second}
      .write(out);
  EXPECT_EQ(to_hex(bytes), "1902010305040706");
  Reader in(bytes);
  const DataHeader read = DataHeader::read(in);
  EXPECT_TRUE(in.done() && read.recoded && !read.spare && read.half == rate::Half::second);
  EXPECT_EQ(read.seed(9), Random::mix(9 + 0x01020405));
}

TEST(Messages, NotesHaveTheDocumentedBytes) {
  const Bytes bytes = written({HeadNote{1, {0xaa}}, StageNote{1, Stage::listed}, MarkNote{1, Mark::started, true, 5, 1},
                               MarkNote{1, Mark::held, true, 0, 300}, MarkNote{1, Mark::given, true, 7, 1},
                               CloseNote{2}, RefuseNote{9, RefuseNote::Reason::lacking}});
  EXPECT_EQ(to_hex(bytes), "000101aa12012501052c0100ac0227010730024109");
  EXPECT_EQ(written(parse_notes(bytes).value()), bytes);
  EXPECT_FALSE(parse_notes(ByteView(bytes).first(bytes.size() - 1)));
  EXPECT_FALSE(parse_notes(Bytes{0xf0, 0}));
}

TEST(Messages, AReportKeepsItsRequestsExactlyAndItsRatesClosely) {
  Report report{.serial = 65535, .stamp = 4, .echo = 5, .busy = true, .child_rate = 1e5, .notes = {0x11, 0}};
  report.feedback =
      rate::Feedback{.grant = 5e6,
                     .burst = 0.015,
                     .competing = true,
                     .loss = {0.3, 4},
                     .patience = 12ms,
                     .sample = {.totals = {6, 5, 4, 65533, 2}, .anchor = rate::Anchor{7, 8, 9}, .link = 1e7}};
  report.requests = {
      {.id = 3, .slot = 2, .segment = 70'000, .mode = Request::Mode::follow, .need = {1, 0}, .ranks = {31, 40}},
      {.id = 65535, .page = bundle::BlobRef{{1, 2}, 900}, .eager = true}};
  const Report read = Report::parse(report.encode(link::kMessageBytesMax)).value();
  EXPECT_TRUE(read.serial == 65535 && read.echo == 5 && read.busy && !read.more_requests && read.notes == report.notes);
  EXPECT_NEAR(read.feedback.value().grant, 5e6, 2e3);
  const rate::Feedback& feedback = read.feedback.value();
  EXPECT_NEAR(feedback.burst, 0.015, 0.002);
  EXPECT_TRUE(feedback.competing && feedback.patience == 12ms);
  const rate::Counts counts = feedback.sample.totals.since({});
  EXPECT_TRUE(counts.settled == 6 && counts.received == 5 && counts.gaps == 4 && counts.skew == -3 &&
              counts.skew_squared == 2);
  const rate::Anchor anchor = feedback.sample.anchor.value();
  EXPECT_TRUE(anchor.sequence == 7 && anchor.sent == 8 && anchor.arrived == 9);
  EXPECT_NEAR(feedback.sample.link, 1e7, 4e3);
  EXPECT_NEAR(read.feedback.value().loss.share, 0.3, 0.004);
  const auto fields = [](const Request& a) {
    return std::tie(a.id, a.slot, a.segment, a.page, a.mode, a.eager, a.need, a.ranks);
  };
  EXPECT_TRUE(std::ranges::equal(read.requests, report.requests, {}, fields, fields));
}

TEST(Messages, RequestsThatDoNotFitAreSaidToStand) {
  Report report{.feedback = rate::Feedback{}};
  for (RequestId id = 0; id < 96; ++id)
    report.requests.push_back({.id = id, .segment = id, .need = GroupCounts(20, 32)});
  const Bytes message = report.encode(link::kMessageBytesMax);
  const Report read = Report::parse(message).value();
  EXPECT_LE(message.size(), link::kMessageBytesMax);
  EXPECT_TRUE(read.more_requests);
  EXPECT_EQ(read.requests.back().id, read.requests.size() - 1);
}

TEST(Messages, ARequestForNothingOrForTooManyGroupsIsMalformed) {
  for (const Request& request : {Request{}, Request{.segment = 0, .need = GroupCounts(code::kGroupsMax + 1)}}) {
    EXPECT_FALSE(
        Report::parse(Report{.feedback = rate::Feedback{}, .requests = {request}}.encode(link::kMessageBytesMax)));
  }
}

TEST(NoteStream, DeliversEachNoteOnceAndInOrderThroughLossAndWrappingCounts) {
  NoteStream sender, receiver;
  Random random(1);
  std::uint32_t pushed = 0, arrived = 0;
  for (int round = 0; round < 2000; ++round) {
    for (auto n = round < 1500 ? random.below(40) : 0; n > 0 && sender.has_room(); --n)
      sender.push(MarkNote{0, Mark::held, true, pushed++, 1});
    Report there, back;
    sender.fill(there);
    if (random.below(2) == 0) {
      const std::vector<Note> notes = receiver.accept(there).value();
      for (const Note& note : notes) ASSERT_EQ(std::get<MarkNote>(note).first, arrived++);
    }
    receiver.fill(back);
    if (random.below(2) == 0) sender.accept(back);
  }
  EXPECT_GT(pushed, 10'000);
  EXPECT_EQ(arrived, pushed);
  EXPECT_FALSE(sender.unconfirmed());
}

TEST(NoteStream, IgnoresAConfirmationOfWhatItHasNotSent) {
  NoteStream stream;
  stream.push(PingNote{});
  stream.accept({.notes_received = 1});
  Report report;
  stream.fill(report);
  stream.accept({.notes_received = 2});
  EXPECT_TRUE(stream.unconfirmed());
  stream.accept({.notes_received = 1});
  EXPECT_FALSE(stream.unconfirmed());
}

}  // namespace
}  // namespace kestrel::wire
