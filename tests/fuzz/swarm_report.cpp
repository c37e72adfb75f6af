// A report and its notes: whatever parses is written back, and then means the same.
#include <cstdlib>

#include "swarm/wire/messages.hpp"

using namespace kestrel;

namespace {

std::optional<Bytes> rewritten(ByteView notes) {
  const auto parsed = wire::parse_notes(notes);
  if (!parsed) return std::nullopt;
  Bytes bytes;
  Writer out(bytes);
  for (const wire::Note& note : *parsed) write_note(out, note);
  return bytes;
}

auto fields(const wire::Request& a) {
  return std::tie(a.id, a.slot, a.segment, a.page, a.mode, a.eager, a.need, a.ranks);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (const auto notes = rewritten({data, size}); notes && rewritten(*notes) != notes) std::abort();
  const auto report = wire::Report::parse({data, size});
  if (!report) return 0;
  const auto again = wire::Report::parse(report->encode(SIZE_MAX));
  if (!again || again->notes != report->notes ||
      !std::ranges::equal(again->requests, report->requests, {}, fields, fields))
    std::abort();
  return 0;
}
