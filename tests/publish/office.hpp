// A publisher's machine, a stick and a laptop, all on one disk in memory.
#pragma once

#include "core/disk/files.hpp"
#include "sim/top_of.hpp"
#include "store/publish/rollback.hpp"
#include "store/sticks/stick.hpp"
#include "store/verify/verify.hpp"
#include "tests/bundle/samples.hpp"

namespace kestrel {

using bundle::FailsWith;
using bundle::must;
using bundle::noise;
using testing::ElementsAre;

// A running peer that is in touch with the fleet, and has heard of nothing that its records lack.
class PeerInTouch final : public publish::RunningPeer {
 public:
  std::vector<bundle::SignedHead> heads(const std::string& /*name*/) override { return {}; }
  bool is_in_touch() override { return true; }
  Status serve_from(const bundle::SignedHead& /*head*/, const std::string& /*top*/) override { return {}; }
};

class Office : public testing::Test {
 protected:
  Office() {
    disk.put("/in/maps/north", noise(500'000, 1));
    disk.put("/in/stock.csv", bundle::records(400'000, 2));
    disk.put("/in/bin/setup", as_bytes("#!/bin/sh\n"), 0755);
    disk.put("/in/odd:\n\xff?", {});
    must(disk::make_folders(disk, "/in/empty"));
    must(disk.make_link("/in/latest", "maps/north"));
    must(disk.sync_folder("/in"));
  }

  [[nodiscard]] publish::PublishRequest request(const std::string& path = "/in",
                                                const std::string& name = "kit") const {
    return {.path = path, .name = name, .state = "/office", .key = key};
  }
  // As the command does, so that there is a patch.
  publish::Published publish_with_snapshot() {
    publish::PublishRequest publication = request();
    publication.snapshot = true;
    return must(publish::publish(disk, publication));
  }
  // `rollback` with no version.
  Result<publish::RolledBack> undo(publish::PublishRequest asked) {
    PeerInTouch peer;
    asked.peer = &peer;
    return publish::roll_back(disk, asked, std::nullopt);
  }
  Result<sticks::Outcome> export_all(const std::string& to = "/stick") {
    ++entropy[0];
    return sticks::export_bundles(disk, {.state = "/office", .fleet = fleet(), .to = to, .entropy = entropy});
  }
  Result<sticks::Outcome> import_all(const std::string& from = "/stick") {
    return sticks::import_bundles(disk, {.from = from, .state = "/laptop", .out = "/out", .fleet = fleet()});
  }
  // These two fail wherever the command would.
  Result<std::vector<sticks::Carried>> to_stick() { return all_of(export_all()); }
  Result<std::vector<sticks::Carried>> from_stick(const std::string& from = "/stick") {
    return all_of(import_all(from));
  }
  static Result<std::vector<sticks::Carried>> all_of(const Result<sticks::Outcome>& result) {
    const sticks::Outcome outcome = KESTREL_TRY(result);
    if (!outcome.failed.empty()) return tl::unexpected(outcome.failed.front());
    if (outcome.carried.empty()) return tl::unexpected(outcome.outdated.at(0));
    return outcome.carried;
  }
  [[nodiscard]] sticks::FleetKeys fleet() const { return {publisher, crypto::Secret{6}}; }
  verify::Verdict verdict(const std::string& state) {
    return must(verify::verify(disk, {.state = state, .out = "/out", .publisher = publisher})).at(0);
  }
  static std::vector<std::string> lines(const std::vector<verify::Difference>& differences) {
    std::vector<std::string> all;
    all.reserve(differences.size());
    for (const verify::Difference& one : differences)
      all.push_back(fmt::format("{} {}", to_string(one.kind), one.path));
    return all;
  }

  sim::MemoryDisk disk;
  crypto::Secret entropy{};
  const crypto::Secret key{7};
  const crypto::PublicKey publisher = crypto::public_key(key);
};

}  // namespace kestrel
