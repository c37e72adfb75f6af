#include "swarm/swarm.hpp"

#include "base/overloaded.hpp"
#include "swarm/news.hpp"
#include "swarm/orders.hpp"

namespace kestrel::swarm {
namespace {

// Housekeeping follows an input within kKeepSpacing. Plans and grants are renewed at the next two paces.
constexpr Duration kKeepSpacing = 2ms, kPlanWhileFetching = 16ms, kPlanWhileWaiting = 100ms, kSaveEvery = 1s;

}  // namespace

Bytes Swarm::greeting() const { return greeting_notes(state_); }

void Swarm::on_connected(Time now, link::ConnectionId connection, ByteView greeting, bool stays) {
  auto neighbour = std::make_unique<Neighbour>(connection, state_.endpoint.remote(connection));
  site_.on_connected(now, *neighbour);
  neighbour->report_soon();
  for (const Note& note : parse_notes(greeting).value_or(std::vector<Note>{})) on_note(now, *neighbour, note);
  stirred_ = replan_ = true;
  if (!stays) return;
  const auto place = std::ranges::lower_bound(state_.neighbours, connection, {}, &Neighbour::connection);
  state_.neighbours.insert(place, std::move(neighbour));
}

void Swarm::on_closed(link::ConnectionId connection) {
  Neighbour* neighbour = state_.neighbour(connection);
  if (neighbour == nullptr) return;
  end_orders(state_, *neighbour, [](const Order&) { return true; });
  for (const auto& transfer : state_.transfers) {
    for (const auto& [segment, piece] : transfer->pieces) piece->avoid_until.erase(connection);
    for (const auto& piece : transfer->pages) piece->avoid_until.erase(connection);
  }
  server_.forget(*neighbour);
  std::erase_if(state_.neighbours, [&](const auto& n) { return n.get() == neighbour; });
  stirred_ = replan_ = true;
}

void Swarm::on_message(Time now, link::ConnectionId connection, ByteView message) {
  Neighbour* neighbour = state_.neighbour(connection);
  if (neighbour == nullptr) return;
  if (link::channel_of(message[0]) == link::Channel::data) {
    const Receiver::Outcome outcome = receiver_.on_data(now, *neighbour, message);
    if (outcome != Receiver::Outcome::nothing) server_.on_holdings_changed();
    if (outcome == Receiver::Outcome::orders_changed) stirred_ = replan_ = true;
    return;
  }
  stirred_ = true;
  if (link::channel_of(message[0]) == link::Channel::site) return site_.on_message(now, *neighbour, message);
  on_report(now, *neighbour, message);
}

void Swarm::on_report(Time now, Neighbour& neighbour, ByteView message) {
  auto report = Report::parse(message);
  if (report && neighbour.serial_heard && static_cast<std::int16_t>(report->serial - *neighbour.serial_heard) <= 0)
    return;
  const auto notes = report ? neighbour.notes.accept(*report) : std::nullopt;
  if (!notes) {
    ++state_.malformed;
    return;
  }
  neighbour.serial_heard = report->serial;
  neighbour.report_heard_at = now;
  neighbour.path.on_report(now, report->stamp, report->echo);
  neighbour.near = site_.is_near(neighbour);
  neighbour.wants_news = report->wants_news;
  neighbour.parent.promised_rate = report->child_rate;
  neighbour.parent.busy_until = report->busy ? now + 1s + 2 * neighbour.path.rtt() : kLongAgo;
  for (const Note& note : *notes) on_note(now, neighbour, note);
  server_.on_report(now, neighbour, *report);
}

void Swarm::on_note(Time now, Neighbour& neighbour, const Note& note) {
  std::visit(Overloaded{
                 [&](const HeadNote& head_note) {
                   const auto head = take_head(state_, neighbour, head_note);
                   if (head) {
                     adopt(*head);
                   } else {
                     ++state_.malformed;
                   }
                   if (bundle::SignedHead::has_later_format(head_note.head)) warn_of_later_head(neighbour);
                 },
                 [&](const RefuseNote& refusal) {
                   receiver_.on_refusal(now, neighbour, refusal);
                   replan_ = true;
                 },
                 [&](const auto& news) { take_news(state_, neighbour, news); },
             },
             note);
  // While the downlink is full, news can wait for the next plan.
  replan_ |= !receiver_.intake(neighbour.near).saturated();
}

void Swarm::warn_of_later_head(const Neighbour& neighbour) {
  if (std::exchange(warned_of_later_head_, true)) return;
  state_.surroundings.warn(
      fmt::format("{} offers a version in a later format, which this program cannot read: upgrade it",
                  neighbour.remote.address.text()));
}

void Swarm::adopt(const bundle::SignedHead& head) {
  const auto stands = [&](const bundle::SignedHead& known) {
    return known->name == head->name && !head.supersedes(known);
  };
  if (std::ranges::any_of(state_.adopting, stands) || std::ranges::any_of(state_.transfers, stands, &Transfer::head))
    return;
  std::erase_if(state_.adopting, [&](const bundle::SignedHead& known) { return known->name == head->name; });
  state_.adopting.push_back(head);
  state_.surroundings.submit(store::Adopt{head});
}

// Everything of the name's earlier transfer goes, and its slot is never used again: nothing of it can reach this one.
void Swarm::open(const bundle::SignedHead& head) {
  std::erase_if(state_.adopting,
                [&](const auto& known) { return known->name == head->name && !known.supersedes(head); });
  const auto old = std::ranges::find_if(state_.transfers, [&](const auto& t) { return t->head->name == head->name; });
  if (old != state_.transfers.end()) {
    for (const auto& neighbour : state_.neighbours) {
      end_orders(state_, *neighbour, [&](const Order& order) { return order.transfer == old->get(); });
      std::erase_if(neighbour->told, [&](const Told& told) { return told.slot == (*old)->slot; });
    }
    server_.forget(**old);
    state_.transfers.erase(old);
  }
  state_.transfers.push_back(std::make_unique<Transfer>(next_slot_++, head));
  replan_ = true;
  for (const auto& neighbour : state_.neighbours) neighbour->report_soon();
}

void Swarm::set_stage(Transfer& transfer, Stage stage) {
  if (std::exchange(transfer.stage, stage) == stage) return;
  for (const auto& neighbour : state_.neighbours) {
    const Offer* offer = neighbour->offer(transfer);
    if (offer == nullptr || offer->stage < stage) neighbour->report_soon(1);
  }
}

void Swarm::start(Transfer& transfer, const store::Planned& planned) {
  const std::uint32_t count = transfer.head->segment_count;
  transfer.segments = planned.segments;
  transfer.unopened = transfer.on_disk = transfer.foretold = Bitmap(count);
  for (std::uint32_t segment = 0; segment < count; ++segment) {
    const bool wanted = !planned.held.test(segment) && !planned.local.test(segment);
    transfer.mark(Mark::held, segment, planned.held.test(segment));
    transfer.unopened.set(segment, wanted);
    transfer.on_disk.set(segment, wanted && (planned.saved.test(segment) || planned.reusable.test(segment)));
  }
}

void Swarm::set_held(Transfer& transfer, std::span<const std::uint32_t> segments, bool held, bool fetch) {
  for (const std::uint32_t segment : segments) {
    transfer.mark(Mark::held, segment, held);
    Piece* piece = transfer.piece(segment);
    if (piece != nullptr && fetch) continue;
    if (piece != nullptr) Gatherer::close(transfer, *piece);
    transfer.unopened.set(segment, fetch);
    if (fetch) transfer.on_disk.set(segment);  // the packets that it was decoded from may still be there
  }
}

void Swarm::notify(Time now, const store::Notice& notice) {
  stirred_ = true;
  const auto about_transfer = Overloaded{
      [&](Transfer& t, const store::PagesWanted& n) {
        t.pages_wanted.insert(t.pages_wanted.end(), n.pages.begin(), n.pages.end());
        t.fetches_lists |= t.stage != Stage::head;
      },
      [&](Transfer& t, const store::Indexed&) { set_stage(t, Stage::indexed); },
      [&](Transfer& t, const store::Planned& n) { start(t, n); },
      [&](Transfer& t, const store::Held& n) { set_held(t, n.segments, true, false); },
      [&](Transfer& t, const store::Lost& n) { set_held(t, n.segments, false, n.fetch); },
      [&](Transfer& t, const store::Recalled& n) { gatherer_.on_recalled(now, t, n); },
      [&](Transfer& t, const store::Blocked& n) { t.blocked = n.reason; },
      [](Transfer&, const auto&) {},
  };
  std::visit(Overloaded{
                 [&](const store::Opened& n) { open(n.head); },
                 [&](const store::BlobRead& n) { server_.on_read(now, n); },
                 [&](const store::Stored& n) { gatherer_.on_stored(n); },
                 [](const store::Remark&) {},
                 [](const store::Hung&) {},
                 [&](const auto& n) {
                   if (Transfer* transfer = state_.transfer(n.version)) about_transfer(*transfer, n);
                   server_.on_holdings_changed();
                   replan_ = true;
                 },
             },
             notice);
}

std::uint32_t Swarm::parents() const {
  return static_cast<std::uint32_t>(
      std::ranges::count_if(state_.neighbours, [](const auto& n) { return !n->parent.orders.empty(); }));
}

Time Swarm::keep_house(Time now) {
  const bool fetching = parents() > 0;
  Time next = site_.poll(now, receiver_.through(), server_.admission().capacity(true));
  if (fetching || state_.wanting()) {
    const Duration pace = fetching ? kPlanWhileFetching : kPlanWhileWaiting;
    if (replan_ || now - planned_at_ >= pace) {
      planner_.plan(now);
      planned_at_ = now;
    }
    next = std::min(next, planned_at_ + (replan_ ? kPlanWhileFetching : pace));
  }
  for (const auto& t : state_.transfers) {
    if (t->fetches_lists && t->pages.empty() && t->pages_wanted.empty()) set_stage(*t, Stage::listed);
  }
  trust_.review(now);
  gatherer_.drop_tainted(now);
  if (now - saved_at_ >= kSaveEvery) {
    gatherer_.save(now);
    saved_at_ = now;
  }
  stirred_ = replan_ = false;
  kept_at_ = now;
  return std::min({next, reporter_.poll(now), state_.cache.trim(now)});
}

Time Swarm::poll(Time now) {
  const Time send_at = server_.poll(now);
  if (stirred_) keep_at_ = kLongAgo;
  if (now >= std::max(keep_at_, kept_at_ + kKeepSpacing)) keep_at_ = keep_house(now);
  return std::min(send_at, std::max(keep_at_, kept_at_ + kKeepSpacing));
}

}  // namespace kestrel::swarm
