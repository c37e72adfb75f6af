// A version that ends its bundle: it takes OUT/NAME away, and has all the bundle's files pruned.
//
// It needs no room on the disk. Its record may well be saved only once the files have gone.
#pragma once

#include "store/account.hpp"
#include "store/eviction.hpp"

namespace kestrel::store {

class Removal final : public Holding {
 public:
  // `empty` is the index of an empty folder.
  Removal(const Context& context, Account& account, History& history, Eviction& eviction,
          std::shared_ptr<const bundle::Index> empty);

  Result<Time> step(Time now) override;
  Status recover() override;
  Status commit() override { return {}; }
  void doubt(std::uint32_t /*segment*/) override {}
  [[nodiscard]] bool completed() const override { return phase_ == Phase::complete; }
  void withdraw_completion() override;
  [[nodiscard]] bool has_uninstalled() const { return phase_ != Phase::uninstalling; }

 private:
  enum class Phase : std::uint8_t { uninstalling, pruning, complete };

  void note_carried_out();
  Status uninstall_bundle();

  const Context& context_;
  Account& account_;
  History& history_;
  Eviction& eviction_;
  std::shared_ptr<const bundle::Index> empty_;
  Phase phase_;
  Time now_ = kLongAgo;  // of the last step
};

}  // namespace kestrel::store
