// The blobs of one version that a cast is sending, read from the store and kept for a while.
#pragma once

#include "swarm/assemble/assembler.hpp"
#include "swarm/cast/onward.hpp"
#include "swarm/cast/outputs.hpp"
#include "swarm/cast/plan.hpp"

namespace kestrel::cast {

class Stock final : public Supply {
 public:
  Stock(const assemble::Assembler& assembler, wire::Slot slot, const Invitation& invitation, Outputs& outputs,
        bool often = false)
      : assembler_(assembler),
        assembly_(assembler.at(slot)),
        outputs_(outputs),
        often_(often),
        form_(invitation.form(assembly_.head->geometry)),
        onward_(assembler, slot, form_) {}

  [[nodiscard]] const Bitmap& held() const override { return assembly_.segments.marks()[wire::Mark::held]; }
  [[nodiscard]] std::shared_ptr<const code::Layout> layout(const Blob& blob) const override;
  State prepare(Time now, const Blob& blob) override;
  std::vector<float> take_sent(std::uint32_t segment) override { return onward_.take_sent(segment); }
  Onward& onward() { return onward_; }
  // Requires that it is ready.
  [[nodiscard]] const SharedBytes& bytes(const Blob& blob) const { return entries_.at(blob).bytes; }

  void on_read(const store::BlobRead& read);
  // Lets go of what has not been used lately.
  void trim(Time now);
  void forget(const Blob& blob);

 private:
  struct Entry {
    bundle::BlobRef ref;
    State state = State::coming;
    SharedBytes bytes;
    Time used_at;
  };

  [[nodiscard]] std::optional<bundle::BlobRef> ref_of(const Blob& blob) const;

  const assemble::Assembler& assembler_;
  const assemble::Assembly& assembly_;
  Outputs& outputs_;
  bool often_;  // as in store::ReadSegment. Such a user also keeps count of its own blobs
  bundle::Form form_;
  Onward onward_;
  std::map<Blob, Entry> entries_;
  std::uint64_t bytes_ = 0;  // of those
};

}  // namespace kestrel::cast
