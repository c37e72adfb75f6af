// Children's open asks of this peer: checking them, and finding the bytes to serve them from.
#pragma once

#include "swarm/state.hpp"

namespace kestrel::swarm {

// Nothing if the ask names no blob of a version here, or does not fit it.
std::optional<Duty> make_duty(const State& state, Ask ask);
// Takes a newer statement of the duty's ask. Returns whether it fits the blob.
bool restate(Duty& duty, Ask ask);
void refuse(Neighbour& neighbour, AskId ask, RefuseNote::Reason reason);

// Gives the duty its blob from the cache or, if `due_soon`, has the store read it.
// Returns false if the duty cannot be served at all.
bool supply(State& state, Child& child, Duty& duty, bool due_soon);
// This peer's decoder, if the duty is to be served by recoding. Otherwise null.
const code::Decoder* unfinished_of(const Duty& duty);

}  // namespace kestrel::swarm
