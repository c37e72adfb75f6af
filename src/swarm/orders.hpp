// This peer's open asks of its parents: making and ending them, timing them, and putting them into words.
#pragma once

#include <functional>

#include "swarm/state.hpp"

namespace kestrel::swarm {

void place_order(Time now, Neighbour& parent, Transfer& transfer, std::shared_ptr<Piece> piece, Ask::Mode mode);

// Ends the orders that `ends` selects. A piece left without parent or packets is closed.
void end_orders(State& state, Neighbour& parent, const std::function<bool(const Order&)>& ends);
// Ends the orders of unfinished holders whose piece has another parent.
void end_overtaken_orders(State& state);

// Useful packets a second that the parent is likely to deliver.
double goodput(const Neighbour& parent, const rate::Loss& loss);
// Whether the parent is known to hold the order's blob whole by now.
bool served_whole(Neighbour& parent, const Order& order);
// Works out when each piece would finish, and how its parents split it.
void estimate_orders(Time now, State& state, const rate::Loss& loss);

Ask to_ask(Neighbour& parent, const Order& order);

}  // namespace kestrel::swarm
