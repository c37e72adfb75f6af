// This peer's requests of its parents: making and ending them, timing them, and putting them into words.
#pragma once

#include <functional>

#include "swarm/assemble/assembler.hpp"
#include "swarm/fetch/attempts.hpp"
#include "swarm/fetch/parent.hpp"

namespace kestrel::fetch {

// Each open request counts as one sender of its piece.
class Requests {
 public:
  explicit Requests(assemble::Assembler& assembler) : assembler_(assembler) {}

  // Requires that the parent offers the piece's version.
  void make(Time now, Parent& parent, std::shared_ptr<assemble::Piece> piece, Mode mode);
  // Ends those that `ends` selects.
  void end(Parent& parent, const std::function<bool(const OpenRequest&)>& ends);
  void end_all(Parent& parent);
  // Ends those of unfinished holders whose piece has another parent.
  void end_overtaken(Parents& parents);
  // Ends all of a parent that has left, and forgets it.
  void forget(Parent& parent);

  // The piece is not to be requested of that parent again before then, unless it says that it has more.
  void avoid(const OpenRequest& request, const Parent& parent, Time until);
  void stop_avoiding(const std::shared_ptr<assemble::Piece>& piece, const Parent& parent);
  // Works out when each piece would finish, and how its parents split it.
  void estimate(Time now, Parents& parents, const rate::Loss& loss);

  [[nodiscard]] const Attempts& attempts() const { return attempts_; }

 private:
  assemble::Assembler& assembler_;
  Attempts attempts_;
};

// The request as it goes in a report.
wire::Request statement_of(const Parent& parent, const OpenRequest& request, bool eager, double packets_max);

}  // namespace kestrel::fetch
