// Which of a bundle's trees stay whole, by its records.
//
// The previous version is a spare, and so is the last tree that a repair has replaced since, because a program or a
// container may still have either open, and going back is then cheap. In a former output folder only withdrawn trees
// are touched.
#pragma once

#include "store/installing/retention.hpp"

namespace kestrel::store {

class History;

// Whether it forbids a version of which only the number is known.
bool withdraws_number(const bundle::SignedHead& head, std::uint64_t number);
// Whether a home holds a version that is withdrawn: by its record, or else by the number in its name.
bool is_withdrawn(History& history, const Home& home, const Ledger& target);

class Judgement final : public Retention::Judge {
 public:
  Judgement(const Context& context, History& history, std::string out)
      : context_(context), history_(history), out_(std::move(out)) {}

  // It must outlast the calls that follow.
  void set_target(const Ledger& target) { target_ = &target; }

  Fate fate_of(const Home& home, std::span<const Home> all) override;
  Earlier describe(const Home& home) override;
  void forfeit(const Home& home) override;
  std::string newest_top() override;
  bool is_private() override { return target_->head->is_private; }

 private:
  // The version that OUT/NAME has, if any.
  [[nodiscard]] const Ledger* current() const;
  [[nodiscard]] bool is_named_by_link(const Home& home) const;
  [[nodiscard]] bool is_hidden(const Home& home, const Ledger& record) const;
  bool is_spare(const Home& home, const Ledger& record, std::span<const Home> all);

  const Context& context_;
  History& history_;
  std::string out_;
  const Ledger* target_ = nullptr;
};

}  // namespace kestrel::store
