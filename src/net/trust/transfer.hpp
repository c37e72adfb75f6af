// A book of another peer's, while its pages come in.
#pragma once

#include <set>

#include "net/trust/messages.hpp"

namespace kestrel::trust {

// It asks only for what this peer lacks. The book's hash tells whether what it took from elsewhere was right.
class Transfer {
 public:
  // `earlier` was for another edition, and has been given up.
  Transfer(const Edition& wanted, SharedRecords own, std::shared_ptr<const Transfer> earlier = nullptr);

  enum class Outcome : std::uint8_t { nothing_new, gained, whole, spoilt };
  // Requires a page of that edition. After `spoilt`, some page was false and it begins again.
  Outcome add(const Page& page);

  [[nodiscard]] const Edition& wanted() const { return wanted_; }
  // The first few pages that it needs.
  [[nodiscard]] std::vector<std::uint32_t> missing() const;
  // Once it is whole.
  [[nodiscard]] ByteView entries() const { return ByteView(text_).subspan(wanted_.index_bytes()); }

 private:
  enum class Stage : std::uint8_t {
    end,    // books mostly grow there, so it takes this peer's own for the start
    index,  // which tells where the entries lie that this peer has
    gaps,
    all,
  };
  struct Place {
    std::size_t start = 0, bytes = 0;
  };

  [[nodiscard]] const Book& own() const { return own_->book(wanted_.part); }
  [[nodiscard]] bool has(std::size_t start, std::size_t end) const;
  static std::map<Mark, Place> places_in(const Edition& edition, ByteView text);
  void enter(Stage stage);
  void borrow(const Edition& edition, ByteView text, const std::vector<bool>* had);

  Edition wanted_;
  SharedRecords own_;
  std::shared_ptr<const Transfer> earlier_;
  Stage stage_ = Stage::end;
  Bytes text_;             // empty until the first page
  std::vector<bool> had_;  // for each byte of that
  std::set<std::uint32_t> came_, missing_;
};

}  // namespace kestrel::trust
