// What each machine should hold in the end, by the manual. It knows only what operators typed and were told, and
// shares no code with the product.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

namespace kestrel::sim::model {

// Stands for some files. Equal files have equal values.
using Content = std::size_t;
constexpr Content kNoFiles = 0;  // of a withdrawal

struct Machine {
  std::string name;
  std::vector<std::string> only;  // whole names, or their starts and a star

  [[nodiscard]] bool asks_for(const std::string& bundle) const;
};

struct Version {
  std::size_t serial = 0;  // among its bundle's, in the order of signing
  std::uint64_t number = 0;
  Content content = kNoFiles;
  std::string signer;        // the machine
  std::set<std::string> to;  // empty for all
  bool is_rollback = false;
  std::uint64_t last_withdrawal = 0;  // the number of the latest that its signer knew of
};

// The versions that honest operators have signed for one name.
class Bundle {
 public:
  void add(Version version);

  [[nodiscard]] const std::vector<Version>& versions() const { return versions_; }
  [[nodiscard]] std::uint64_t highest_number() const;
  // What a machine that asks for the bundle must end with. If rivals have one number, any of them will do.
  [[nodiscard]] std::vector<Version> due(const std::string& machine) const;
  // Whether a rollback that gets this number may bring that content.
  [[nodiscard]] bool may_go_back_to(Content content, std::uint64_t number) const;

 private:
  std::vector<Version> versions_;
  bool is_one_line_ = true;  // each signer knew of the version before
};

}  // namespace kestrel::sim::model
