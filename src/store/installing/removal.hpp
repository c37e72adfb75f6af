// A version that ends its bundle. It is complete only while nothing of the bundle is left on this machine.
//
// It needs no room on the disk. Its record may well be saved only once the files have gone.
#pragma once

#include "store/installing/eviction.hpp"
#include "store/shared/account.hpp"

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
  [[nodiscard]] bool completed() const override { return complete_; }
  void withdraw_completion() override;
  // Comes before recover().
  void set_time(Time now) { now_ = now; }
  // Whether its record is durable, so that the others may go.
  [[nodiscard]] bool is_recorded() const { return recorded_; }

 private:
  Result<Time> clear_step(Time now);

  const Context& context_;
  Account& account_;
  History& history_;
  Eviction& eviction_;
  std::shared_ptr<const bundle::Index> empty_;
  bool begun_ = false, recorded_ = false, complete_ = false;
  Time now_ = kLongAgo;  // of the last step
};

}  // namespace kestrel::store
