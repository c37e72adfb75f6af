// What one neighbour has said that it holds.
#pragma once

#include <functional>
#include <map>

#include "wire/marks.hpp"

namespace kestrel::fetch {

// Of one version.
struct Offer {
  wire::Slot slot;  // the neighbour's
  bundle::SignedHead head;
  bundle::VersionId version;
  wire::Marks marks;
  wire::Stage stage = wire::Stage::head;
  bool first = false;       // this peer learnt of the version from it
  bool greeted = false;     // it has been named only in the greeting, which no CloseNote takes back
  bool only_plain = false;  // it has refused a segment that it cannot pack
  Bitmap retracted;         // segments that it started and then gave up as spoilt. Empty until the first

  [[nodiscard]] bool holds(std::uint32_t segment) const { return marks[wire::Mark::held].test(segment); }
  [[nodiscard]] bool whole() const { return stage != wire::Stage::head && marks[wire::Mark::held].all(); }
};

class Offers {
 public:
  // It replaces the offer of that slot or that version. Returns false if it was known.
  bool on_head(wire::Slot slot, const bundle::SignedHead& head, bool first, bool greeted = false);
  void on_close(wire::Slot slot);
  void on_only_plain(wire::Slot slot);
  void on_stage(const wire::StageNote& note);
  // Returns the offer, or null if the note fits none.
  const Offer* on_marks(const wire::MarkNote& note);

  [[nodiscard]] const Offer* find(const bundle::VersionId& version) const {
    const auto found = places_.find(version);
    return found == places_.end() ? nullptr : &offers_[found->second];
  }
  [[nodiscard]] const std::vector<Offer>& all() const { return offers_; }
  [[nodiscard]] bool empty() const { return offers_.empty(); }
  [[nodiscard]] bool hold_anything() const;

 private:
  Offer* in_slot(wire::Slot slot);
  void erase_if(const std::function<bool(const Offer&)>& goes);

  std::vector<Offer> offers_;
  std::map<bundle::VersionId, std::size_t> places_;  // in offers_
};

}  // namespace kestrel::fetch
