#include <gmock/gmock.h>

#include "app/host/clock.hpp"
#include "app/host/resolver.hpp"
#include "app/host/waiter.hpp"

namespace kestrel::host {
namespace {

// As in a camp whose laptops have found each other before its uplink works.
TEST(LateName, IsLookedUpAgainSoonThoughThePeerHasCompany) {
  const auto mailbox = std::make_shared<Mailbox>();
  const link::Address office = link::Address::v4(0x7f000002, 2);
  bool known = false;
  Resolver resolver(
      {{"office", 2}}, mailbox, [](const std::string&) {},
      [&](const HostPort&) -> Result<std::vector<link::Address>> {
        if (known) return std::vector{office};
        return failure(Error::Kind::not_found, "no such name");
      });
  Time time{1h};
  for (const bool answers : {false, true}) {
    known = answers;
    resolver.poll(time += Resolver::kRetryEvery, false);
    Waiter waiter;
    const auto slot = waiter.add(mailbox->fd());
    for (const Time give_up = now() + 60s; !waiter.ready(slot) && now() < give_up;) waiter.wait(give_up);
    mailbox->run();
  }
  EXPECT_THAT(resolver.addresses(), ::testing::ElementsAre(office));
}

}  // namespace
}  // namespace kestrel::host
