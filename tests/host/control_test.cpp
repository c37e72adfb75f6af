#include <gmock/gmock.h>
#include <sys/wait.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <future>

#include "app/host/control_service.hpp"
#include "app/host/system.hpp"

namespace kestrel::host::control {
namespace {

using testing::HasSubstr;
constexpr Duration kPatience = 2min;  // only ends a test that hangs

class Control : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(folder); }

  static Result<Answer> echo(const Request& request) {
    const auto* ask = std::get_if<AskStatus>(&request);
    if (ask == nullptr) return Answer{Done{}};
    return Answer{PeerStatus{3, {{to_bytes(as_bytes(ask->name)), census::Phase::checking, 7, 5}}}};
  }

  const std::string folder = make_unique_folder(testing::TempDir() + "control").value();
};

TEST_F(Control, CarriesALongMessageBothWaysInAFolderWithALongPath) {
  const std::string state = folder + "/" + std::string(200, 'x');
  std::filesystem::create_directory(state);
  const auto server = Server::open(state, echo).value();
  const AskStatus request{std::string(1 << 20, 'n')};
  EXPECT_EQ(ask(state, request, kPatience).value(), echo(request).value());
}

TEST_F(Control, NobodyAnswersOnceThePeerHasStoppedAndTheNextOneReplacesWhatIsLeft) {
  Server::open(folder, echo).value().reset();
  EXPECT_TRUE(std::filesystem::is_empty(folder));
  EXPECT_EQ(ask(folder, AskStatus{}, kPatience).error().kind, Error::Kind::not_found);
  std::ofstream(folder + "/control") << "left";
  EXPECT_EQ(ask(folder, AskStatus{}, kPatience).error().kind, Error::Kind::not_found);
  const auto server = Server::open(folder, echo).value();
  EXPECT_TRUE(ask(folder, AskStatus{}, kPatience));
}

TEST_F(Control, ARequestThatHangsHoldsUpNeitherOthersNorTheExit) {
  std::promise<void> release;
  auto server = Server::open(folder, [released = release.get_future().share()](const Request& request) {
                  if (!is_public(request)) released.wait();
                  return echo(request);
                }).value();
  EXPECT_EQ(ask(folder, CheckReadable{}, 20ms).error().kind, Error::Kind::busy);
  EXPECT_TRUE(ask(folder, AskStatus{}, kPatience));
  server.reset();
  release.set_value();
}

TEST_F(Control, AnotherUserGetsTheStatusAndNothingElse) {
  if (!is_administrator()) GTEST_SKIP() << "only root can become another user";
  std::filesystem::permissions(folder, std::filesystem::perms{0755});
  const pid_t child = ::fork();  // before the server's thread starts
  if (child == 0) {
    if (::chdir(folder.c_str()) < 0 || ::setuid(65534) < 0) ::_exit(2);
    for (int tries = 0; tries < 10'000 && !ask(".", AskStatus{}, kPatience); ++tries) ::usleep(10'000);
    const Result<Answer> checked = ask(".", CheckReadable{}, kPatience);
    ::_exit(ask(".", AskStatus{}, kPatience) && !checked && checked.error().kind == Error::Kind::denied ? 0 : 1);
  }
  const auto server = Server::open(folder, echo).value();
  int status = -1;
  ::waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}

TEST_F(Control, ThePeerNamesWhatItCannotFindAsItWasDescribed) {
  std::ofstream(folder + "/route") << "north";
  const auto server = Server::open(folder, make_handler({}, {})).value();
  const auto check = [&](const CheckReadable::Item& item) {
    return ask(folder, CheckReadable{folder, {{"", disk::Kind::folder}, item}}, kPatience);
  };
  EXPECT_TRUE(check({"route", disk::Kind::file, 5}));
  EXPECT_THAT(check({"route", disk::Kind::file, 6}).error().message, HasSubstr("something else"));
  EXPECT_THAT(check({"tiles", disk::Kind::file, 5}).error().message, HasSubstr("/tiles"));
}

TEST(ControlProtocol, CarriesCausesToAnyUser) {
  EXPECT_TRUE(is_public(parse_request(encode_request(AskCauses{})).value()));
  const Answer causes = Causes{{"", "no contact answers"}, {"maps", "maps v1 is stuck"}};
  EXPECT_EQ(parse_answer(encode_answer(causes)).value(), causes);
}

TEST(ControlProtocol, RefusesAnotherFormatAnUnknownKindAndACutShortMessage) {
  const Bytes sound = encode_request(CheckReadable{"/maps", {{"a", disk::Kind::file, 300}}});
  EXPECT_TRUE(parse_request(sound));
  for (std::size_t size = 0; size < sound.size(); ++size) EXPECT_FALSE(parse_request(ByteView(sound).first(size)));
  EXPECT_THAT(parse_request(Bytes{2, 0, 0}).error().message, HasSubstr("different releases"));
  EXPECT_THAT(parse_request(Bytes{1, 99}).error().message, HasSubstr("earlier release"));
  EXPECT_FALSE(parse_answer({}));
}

}  // namespace
}  // namespace kestrel::host::control
