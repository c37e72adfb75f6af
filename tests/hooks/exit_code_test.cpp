// Whose word gives --exit-when-complete its 0, and how long it waits for that.
#include "core/disk/files.hpp"
#include "store/publish/publish.hpp"
#include "tests/hooks/programs.hpp"

namespace kestrel::hooks {
namespace {

using testing::HasSubstr;

class ExitCode : public testing::Test {
 protected:
  ExitCode() : maps(office.publish("maps", fleet.new_tree())) {
    office.start();
    fleet.deliver(office, maps);
  }

  // Each has the one before it as its first contact.
  Program& chain_of_relays(std::uint32_t count) {
    Program* last = &office;
    for (std::uint32_t i = 0; i < count; ++i) {
      fleet.all[3 + i].start({.contacts = {last}});
      fleet.deliver(*(last = &fleet.all[3 + i]), maps);
    }
    fleet.run_for(30s);
    return *last;
  }
  bundle::SignedHead publish_more_maps() { return office.publish("maps", fleet.new_tree()); }
  // The camp publishes notes, and both then have both bundles.
  void set_up_camp() {
    const bundle::SignedHead notes = camp.publish("notes", fleet.new_tree());
    camp.start({.contacts = {&office}});
    fleet.deliver(camp, maps);
    fleet.deliver(office, notes);
    camp.kill();
  }

  Programs fleet{6, 1};
  Program &office = fleet.all[0], &camp = fleet.all[1], &laptop = fleet.all[2];
  bundle::SignedHead maps;
};

TEST_F(ExitCode, ALaptopThatFindsNobodySearchesBeforeItGivesUp) {
  laptop.start({.exits = true, .contacts = {&office}});
  ASSERT_EQ(fleet.exit_of(laptop), 0);
  office.kill();
  laptop.start({.exits = true, .contacts = {&office}});
  EXPECT_EQ(fleet.exit_of(laptop, FinishLine::kSearchFor - 1s), std::nullopt);
  EXPECT_EQ(fleet.exit_of(laptop, 4s), 1);
  EXPECT_THAT(laptop.log, HasSubstr("no peer answered"));
}

TEST_F(ExitCode, APublisherStaysForAsLongAsItsOnlyTakerMakesProgress) {
  const bundle::SignedHead notes = camp.publish("notes", fleet.new_tree());
  camp.host.config.up_bits_per_second = 4000;
  camp.start({.exits = true, .contacts = {&office}});
  ASSERT_EQ(fleet.exit_of(camp, FinishLine::kAwaitFor + 30s), std::nullopt);
  EXPECT_EQ(fleet.exit_of(camp, 1h), 0);
  EXPECT_TRUE(office.holds(notes));
}

TEST_F(ExitCode, ButGivesUpOnOneWhoseDiskIsFull) {
  camp.publish("notes", fleet.new_tree());
  office.storage.disk.options().capacity_bytes = 0;
  camp.start({.exits = true, .contacts = {&office}});
  EXPECT_EQ(fleet.exit_of(camp, FinishLine::kAwaitFor - 1s), std::nullopt);
  EXPECT_EQ(fleet.exit_of(camp), 1);
  EXPECT_THAT(camp.log, HasSubstr("notes v1"));
}

class ThroughRelays : public ExitCode, public testing::WithParamInterface<std::uint32_t> {};
INSTANTIATE_TEST_SUITE_P(ExitCode, ThroughRelays, testing::Values(1, 2, 3));

TEST_P(ThroughRelays, NothingIsConfirmedWhileThePublisherIsSilentNotEvenByTheWordThatAnotherLaptopGot) {
  Program& relay = chain_of_relays(GetParam());
  camp.start({.exits = true, .contacts = {&relay}});
  ASSERT_EQ(fleet.exit_of(camp), 0);
  office.freeze_for(10s);
  for (Program* asker : {&camp, &laptop}) asker->start({.exits = true, .contacts = {&relay}});
  fleet.run_for(9s);
  ASSERT_TRUE(laptop.holds(maps));
  for (const Program* asker : {&camp, &laptop}) EXPECT_EQ(asker->exit_code, std::nullopt);
  for (const Program* asker : {&camp, &laptop}) EXPECT_EQ(fleet.exit_of(*asker), 0);
}

TEST_P(ThroughRelays, AVersionThatTheStoppedPublisherHasReplacedIsNotConfirmed) {
  Program& relay = chain_of_relays(GetParam());
  office.kill();
  publish_more_maps();
  laptop.start({.exits = true, .contacts = {&relay}});
  EXPECT_EQ(fleet.exit_of(laptop), 1);
}

TEST_F(ExitCode, AFirstContactThatHasJustStartedConfirmsNothingBeforeItHasTriedTheOthers) {
  Program& relay = chain_of_relays(1);
  laptop.start({.exits = true, .contacts = {&office}});
  ASSERT_EQ(fleet.exit_of(laptop), 0);
  relay.kill();
  fleet.deliver(office, publish_more_maps());
  office.freeze_for(6s);
  laptop.start({.exits = true, .contacts = {&office, &relay}});
  relay.start({.contacts = {&office, &relay}});
  EXPECT_EQ(fleet.exit_of(laptop), 0);
  EXPECT_EQ(laptop.completed.back(), 2);
}

TEST_F(ExitCode, NorWhileAnotherContactsNameGivesNoAddress) {
  Program& relay = chain_of_relays(1);
  laptop.start({.exits = true, .contacts = {&relay}});
  ASSERT_EQ(fleet.exit_of(laptop), 0);
  office.kill();
  relay.kill();
  relay.start({.contacts = {&relay}, .unresolved = true});
  laptop.start({.exits = true, .contacts = {&relay}});
  EXPECT_EQ(fleet.exit_of(laptop, 10s), std::nullopt);
  EXPECT_EQ(fleet.exit_of(laptop), 1);
}

TEST_F(ExitCode, ThePublisherOfOneBundleDoesNotVouchForAnother) {
  set_up_camp();
  fleet.deliver(office, publish_more_maps());
  office.kill();
  for (const bool has_contacts : {true, false}) {
    camp.start({.contacts = std::vector<const Program*>(has_contacts ? 1 : 0, &office)});
    fleet.run_for(30s);
    for (const std::vector<const Program*>& contacts : {std::vector<const Program*>{&office}, {}}) {
      laptop.start({.exits = true, .contacts = contacts, .remembered = {&camp}});
      EXPECT_EQ(fleet.exit_of(laptop), 1);
      EXPECT_THAT(std::exchange(laptop.log, ""), HasSubstr("no first contact or publisher confirmed"));
    }
    camp.kill();
  }
  camp.start({.exits = true});
  EXPECT_EQ(fleet.exit_of(camp), 1);
}

TEST_F(ExitCode, NorDoesARelayThatIsCutOffWithIt) {
  set_up_camp();
  fleet.deliver(office, publish_more_maps());
  office.kill();
  Program &relay = fleet.all[3], &messenger = fleet.all[4];
  camp.start();
  relay.start({.contacts = {&office}, .remembered = {&camp}});
  fleet.deliver(relay, maps);
  laptop.start({.exits = true, .contacts = {&relay}});
  EXPECT_EQ(fleet.exit_of(laptop, 1min), std::nullopt);
  office.start();
  messenger.start({.remembered = {&office, &relay}});
  EXPECT_EQ(fleet.exit_of(laptop), 0);
  EXPECT_EQ(laptop.completed.back(), 2);
}

class BesideASecondPublisher : public ExitCode, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Unchanged, BesideASecondPublisher, testing::Bool());

TEST_P(BesideASecondPublisher, ItsWordIsNotEnoughWithoutAFirstContact) {
  camp.start({.contacts = {&office}});
  fleet.deliver(camp, maps);
  fleet.deliver(office, camp.publish("maps", GetParam() ? fleet.trial.content.newest("maps").tree : fleet.new_tree()));
  fleet.run_for(5s);
  laptop.start({.exits = true, .contacts = {&office}});
  ASSERT_EQ(fleet.exit_of(laptop), 0);
  office.kill();
  publish_more_maps();
  laptop.start({.exits = true, .contacts = {&office}, .remembered = {&camp}});
  EXPECT_EQ(fleet.exit_of(laptop), 1);
  EXPECT_THAT(laptop.log, HasSubstr("no first contact or publisher confirmed"));
}

TEST(ExitCodeInABlankFleet, IsOneAfterAWaitForTheFirstVersion) {
  Programs fleet{2, 1};
  Program &office = fleet.all[0], &laptop = fleet.all[1];
  office.start();
  laptop.start({.exits = true, .contacts = {&office}});
  EXPECT_EQ(fleet.exit_of(laptop, 9min), std::nullopt);
  EXPECT_EQ(fleet.exit_of(laptop, 2min), 1);
  EXPECT_THAT(laptop.log, HasSubstr("published nothing"));
}

TEST_F(ExitCode, IsOneWhileFilesOfAWithdrawnBundleAreLeft) {
  fleet.deliver(office, office.publish("notes", fleet.new_tree()));
  laptop.start({.exits = true, .contacts = {&office}});
  ASSERT_EQ(fleet.exit_of(laptop), 0);
  ASSERT_TRUE(disk::replace_file(laptop.storage.disk.outside(), "/out/_versions/notes/copy", Bytes(100, 1)));
  fleet.deliver(office, office.publish("notes", {}));
  laptop.start({.exits = true, .contacts = {&office}});
  EXPECT_EQ(fleet.exit_of(laptop), 1);
  EXPECT_THAT(laptop.log, HasSubstr("withdrawn bundle are left"));
}

TEST_F(ExitCode, AWithdrawnBundleNeedsTheWordOfTheLastMachineThatWithdrewIt) {
  set_up_camp();
  const bundle::SignedHead withdrawal = camp.publish("notes", {});
  camp.start({.contacts = {&office}});
  fleet.deliver(office, withdrawal);
  camp.kill();
  camp.publish("notes", fleet.new_tree());
  laptop.start({.exits = true, .remembered = {&office}});
  EXPECT_EQ(fleet.exit_of(laptop), 1);
  // As when the camp has left for good. That signs nothing new.
  ASSERT_TRUE(publish::withdraw(office.storage.disk.outside(),
                                {.name = "notes", .state = "/state", .key = sim::Content::publisher_key()}));
  laptop.start({.exits = true, .remembered = {&office}});
  EXPECT_EQ(fleet.exit_of(laptop), 0);
}

TEST_F(ExitCode, APublisherThatHasLostItsLastVersionDoesNotConfirmTheOneBefore) {
  office.kill();
  const sim::FileTree tree = fleet.new_tree();
  const bundle::SignedHead lost = office.publish("maps", tree);
  ASSERT_TRUE(disk::remove_tree(office.storage.disk.outside(), "/state/versions/" + to_hex(lost.id())));
  office.start();
  laptop.start({.exits = true, .contacts = {&office}});
  fleet.deliver(laptop, maps);
  EXPECT_EQ(fleet.exit_of(laptop, 8s), std::nullopt);
  EXPECT_THAT(office.log, HasSubstr("which was signed here"));
  const bundle::SignedHead again = office.publish("maps", tree);
  EXPECT_EQ(fleet.exit_of(laptop), 0);
  EXPECT_EQ(laptop.completed.back(), again->number);
}

TEST_F(ExitCode, APublicationThatTheFleetIgnoredGives1UntilItsRecordIsDeleted) {
  fleet.deliver(office, maps = publish_more_maps());
  camp.publish("maps", fleet.new_tree());
  camp.start({.exits = true, .contacts = {&office}});
  EXPECT_EQ(fleet.exit_of(camp), 1);
  EXPECT_THAT(camp.log, HasSubstr("Nothing shows that its maps v2 came later"));
  ASSERT_TRUE(camp.storage.disk.outside().remove(records::publication_path("/state", "maps")));
  camp.start({.exits = true, .contacts = {&office}});
  EXPECT_EQ(fleet.exit_of(camp), 0);
}

TEST_F(ExitCode, ItWaitsForTheCommandAndGives1IfThatFails) {
  laptop.machine.run_time = 1min;
  laptop.machine.exit_code = [](const ScriptedMachine::Run& run) { return run.attempt == 1 ? 7 : 0; };
  for (const int code : {1, 0}) {
    laptop.start({.exits = true, .has_hook = true, .contacts = {&office}});
    EXPECT_EQ(fleet.exit_of(laptop, 1min), std::nullopt);
    EXPECT_EQ(fleet.exit_of(laptop), code);
  }
}

TEST(ACrowd, WaitsForABusyPublisher) {
  sim::Scenario scenario{.bundle = {.bytes = 100}};
  scenario.add_hosts(1, {.role = sim::Role::source, .link = {.up_mbit = 0.064, .down_mbit = 10}});
  scenario.add_hosts(60, {.link = {.up_mbit = 10, .down_mbit = 10, .delay_ms = 750, .loss_percent = 35}});
  Programs fleet(scenario);
  Program& office = fleet.all.front();
  const std::ranges::subrange crowd(fleet.all.begin() + 1, fleet.all.end());
  const bundle::SignedHead maps = office.publish("maps", fleet.new_tree());
  office.start();
  for (Program& laptop : crowd) {  // one by one, so that they do not know each other
    laptop.start({.contacts = {&office}});
    fleet.deliver(laptop, maps);
    laptop.kill();
  }
  office.kill();
  const bundle::SignedHead orders = office.publish("orders", sim::make_tree({.bytes = 300'000}, fleet.random));
  office.start();
  fleet.deliver(office, orders);

  for (Program& laptop : crowd) laptop.start({.exits = true, .contacts = {&office}});
  const auto has_news = [](const Program& laptop) { return laptop.host.status().bundles.size() == 2; };
  const auto has_left = [](const Program& laptop) { return laptop.exit_code.has_value(); };
  EXPECT_TRUE(
      fleet.run_until([&] { return std::ranges::all_of(crowd, has_news) || std::ranges::any_of(crowd, has_left); }));
  EXPECT_EQ(std::ranges::count_if(crowd, has_left), 0);
}

}  // namespace
}  // namespace kestrel::hooks
