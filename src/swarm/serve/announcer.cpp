#include "swarm/serve/announcer.hpp"

namespace kestrel::serve {

using wire::Mark;

// A neighbour hears of patches before it hears of segments that it would start on. But a report carries two heads, and
// a turn at a crowded peer may last only a few reports, so a longer chain comes last.
constexpr std::size_t kPatchesFirstMax = 2;

namespace {

// A version that is kept from a neighbour looks empty to it, whatever comes.
bool is_withheld(const assemble::Assembly& assembly, const auto& listener) {
  return (assembly.standing.inside_only && !listener.near) || listener.neighbour->is_barred(listener.near);
}
std::uint64_t revision_of(const assemble::Assembly& assembly, const auto& listener) {
  return is_withheld(assembly, listener) ? UINT64_MAX : assembly.segments.revision();
}

}  // namespace

void Announcer::add(const std::shared_ptr<wire::Neighbour>& neighbour) {
  Agenda& agenda =
      listeners_.add(neighbour->connection(), {neighbour, Agenda(catalogue_, neighbour->remote().salt)}).agenda;
  for (const std::string& name : sought_) agenda.add(name);
}

void Announcer::close(wire::Slot slot) {
  for (Listener& listener : listeners_) {
    if (listener.told.contains(slot)) listener.neighbour->tell(wire::CloseNote{slot});
    listener.told.remove(slot);
    listener.lacks.erase(slot);
  }
}

void Announcer::on_named(link::ConnectionId connection, const bundle::SignedHead& head, bool lacking) {
  Listener& listener = listeners_.at(connection);
  // Comparing may have used up the budget for news, and the neighbour knows nothing until it is answered.
  if (lacking && catalogue_.topics().size() > catalogue::kFewHeads) listener.neighbour->hasten_news();
  listener.agenda.add(head->name, /*named=*/true);
  if (const catalogue::Version* own = lacking ? catalogue_.find(head.id()) : nullptr) listener.lacks.insert(own->slot);
}

bool Announcer::on_digest(link::ConnectionId connection, const wire::DigestNote& note) {
  const auto digest = catalogue::Digest::parse(note.digest);
  if (!digest) return false;
  Listener& listener = listeners_.at(connection);
  listener.agenda.compare(*digest);
  if (has_news(connection)) listener.neighbour->hasten_news();
  return true;
}

void Announcer::review() {
  std::set<std::string> sought;
  for (const assemble::Assembly& assembly : assembler_.assemblies()) {
    // At a start, all seem to be lacking until the store has looked.
    if (assembly.lacking() && (assembly.blobs || assembly.wants_pages())) sought.insert(assembly.head->name);
  }
  for (const auto& [name, bundle] : catalogue_.bundles()) {
    if (bundle.target && catalogue_.versions().at(*bundle.target).head.id() != bundle.newest.id()) sought.insert(name);
  }
  std::vector<std::string> newly_sought, changed;
  std::ranges::set_difference(sought, sought_, std::back_inserter(newly_sought));
  sought_ = std::move(sought);
  if (const std::uint64_t seen = std::exchange(newest_count_, catalogue_.newest_count()); seen != newest_count_) {
    for (const auto& [name, topic] : catalogue_.topics()) {
      if (topic.changed_at > seen) changed.push_back(name);
    }
  }
  if (newly_sought.empty() && changed.empty() && hastened_.empty()) return;
  for (Listener& listener : listeners_) {
    for (const std::string& name : newly_sought) listener.agenda.add(name);
    listener.agenda.on_changed(changed);
    if (std::ranges::any_of(hastened_, std::bind_front(&Agenda::covers, &listener.agenda)))
      listener.neighbour->hasten_news();
  }
  hastened_.clear();
}

std::vector<wire::Slot> Announcer::in_order(const Listener& listener, std::vector<wire::Slot> slots) const {
  std::ranges::sort(slots);
  const auto is_told = [&](wire::Slot slot) { return listener.told.contains(slot); };
  std::ranges::sort(std::ranges::stable_partition(slots, is_told), std::greater{}, [&](wire::Slot slot) {
    const assemble::Assembly& assembly = assembler_.at(slot);
    return std::tuple(assembly.lacking() || listener.lacks.contains(slot), assembly.urgency(), slot);
  });
  return slots;
}

std::uint64_t Announcer::urgency_of(const std::string& name) const {
  const std::vector<wire::Slot>& slots = catalogue_.topics().at(name).versions;
  if (!slots.empty()) return assembler_.at(slots.back()).urgency();
  const std::span heads = catalogue_.standing().of(name);
  return heads.empty() ? 0 : std::uint64_t{heads.front()->priority} * 2;
}

Bytes Announcer::greeting() const {
  std::vector<wire::Slot> slots;
  for (const auto& [name, topic] : catalogue_.topics()) std::ranges::copy(topic.versions, std::back_inserter(slots));
  Bytes notes;
  Writer out(notes);
  for (const wire::Slot slot : in_order({}, std::move(slots))) {
    const catalogue::Version& version = catalogue_.versions().at(slot);
    if (&catalogue_.latest_of(version) != &version) continue;
    const std::size_t size_before = notes.size();
    wire::write_note(out, wire::HeadNote{version.slot, to_bytes(version.head.bytes())});
    wire::write_note(out, wire::StageNote{version.slot, stage_of(version, false)});
    if (notes.size() > link::kGreetingBytesMax) notes.resize(size_before);
    // Most peers of a large fleet meet a source only in the handshake.
    const std::size_t size_with_head = notes.size();
    if (size_with_head == size_before || !way_of_ || way_of_(version.slot).delay > 0 ||
        assembler_.at(version.slot).standing.inside_only)
      continue;
    wire::write_note(out, wire::WayNote{version.slot, way_of_(version.slot)});
    if (notes.size() > link::kGreetingBytesMax) notes.resize(size_with_head);
  }
  return notes;
}

bool Announcer::owes_marks(const Listener& listener, const Told& told, const assemble::Assembly& assembly) {
  return told.revision != revision_of(assembly, listener) && listener.neighbour->wants_news() &&
         !(listener.redirected && assembly.lacking());
}

wire::Way Announcer::way_for(const Listener& listener, const Told& told, const assemble::Assembly& assembly) const {
  const bool wants_news = listener.neighbour->wants_news();
  if (!way_of_ || (!wants_news && told.way.rate == 0)) return told.way;
  const wire::Way way = (listener.redirected && assembly.lacking()) || is_withheld(assembly, listener)
                            ? wire::Way{}
                            : way_of_(assembly.slot);
  // It may have stopped the news only because of where this peer seemed to be.
  const bool moved = way.delay < told.way.delay || way.relay_delay < told.way.relay_delay;
  return wants_news || moved ? way : told.way;
}

bool Announcer::has_news(const Listener& listener, const Agenda::Item& item) const {
  const catalogue::Topic& topic = *item.topic;
  const auto has_changed = [&](wire::Slot slot) {
    const catalogue::Version& version = catalogue_.versions().at(slot);
    const Told* told = listener.told.find(slot);
    if (told == nullptr) return !version.head->patch && !is_needless(listener, version);
    const assemble::Assembly& assembly = assembler_.at(slot);
    return told->stage != stage_of(version, listener) || owes_marks(listener, *told, assembly) ||
           told->way != way_for(listener, *told, assembly);
  };
  return (!topic.passed.empty() && topic.passed.back() >= item.passed_told) ||
         !patches_owed(listener, topic.patches).empty() || std::ranges::any_of(topic.versions, has_changed) ||
         std::ranges::any_of(topic.patches, has_changed);
}

bool Announcer::has_news(link::ConnectionId connection) const {
  const Listener& listener = listeners_.at(connection);
  return listener.agenda.owes_digest() ||
         listener.agenda.any_of([&](const Agenda::Item& item) { return has_news(listener, item); });
}

// A whole camp that sent each new head back to where it came from would fill its uplink just as its gateway needs that.
bool Announcer::is_needless(const Listener& listener, const catalogue::Version& version) const {
  return has_named_ && !listener.near && (listener.redirected || !listener.neighbour->wants_news()) &&
         assembler_.at(version.slot).lacking() && listener.agenda.is_on_theirs(version.head->name) &&
         has_named_(listener.neighbour->connection(), version.head.id());
}

wire::Stage Announcer::stage_of(const catalogue::Version& version, const Listener& listener) const {
  return listener.neighbour->is_barred(listener.near) ? wire::Stage::head : stage_of(version, listener.near);
}

wire::Stage Announcer::stage_of(const catalogue::Version& version, bool near) const {
  return assembler_.at(version.slot).is_hidden_from(near) ? wire::Stage::head : version.stage;
}

std::vector<wire::Slot> Announcer::patches_owed(const Listener& listener, std::span<const wire::Slot> all) const {
  std::vector<wire::Slot> owed;
  // A member of a cast wants no news. But unless all hear of a patch, the channel carries the segments as well.
  if (!has_named_ || !(listener.near || listener.neighbour->wants_news())) return owed;
  std::vector<bundle::VersionId> reached;
  for (const wire::Slot slot : all) {
    const bundle::PatchHead& patch = *catalogue_.versions().at(slot).head->patch;
    // The latest does not wait for the neighbour's own news, or that would start on the segments meanwhile.
    const bool usable = slot == all.back() || std::ranges::count(reached, patch.base) > 0 ||
                        has_named_(listener.neighbour->connection(), patch.base);
    if (!usable) continue;
    reached.push_back(patch.target);
    if (!listener.told.contains(slot)) owed.push_back(slot);
  }
  return owed;
}

void Announcer::introduce(Listener& listener, const catalogue::Version& version) const {
  if (listener.told.contains(version.slot)) return;
  listener.neighbour->tell(
      wire::HeadNote{version.slot, to_bytes(version.head.bytes()), assembler_.at(version.slot).lacking()});
  if (assembler_.at(version.slot).relayed) listener.neighbour->tell(wire::RelayNote{version.slot});
  listener.told.add(version.slot, {wire::Marks(version.head->segment_count)});
}

void Announcer::introduce(Listener& listener, std::span<const wire::Slot> patches) const {
  for (const wire::Slot slot : patches) {
    if (listener.neighbour->notes().has_room()) introduce(listener, catalogue_.versions().at(slot));
  }
}

void Announcer::describe(Listener& listener, const catalogue::Version& version) const {
  wire::Neighbour& neighbour = *listener.neighbour;
  if (!neighbour.notes().has_room()) return;
  if (!listener.told.contains(version.slot)) {
    if (version.head->patch || is_needless(listener, version)) return;
    introduce(listener, catalogue_.latest_of(version));  // first, or the older one might pass for the newest
    introduce(listener, version);
  }
  Told& told = listener.told.at(version.slot);
  const wire::Stage stage = stage_of(version, listener);
  if (std::exchange(told.stage, stage) != stage) neighbour.tell(wire::StageNote{version.slot, stage});
  const assemble::Assembly& assembly = assembler_.at(version.slot);
  const wire::Way way = way_for(listener, told, assembly);
  if (std::exchange(told.way, way) != way) neighbour.tell(wire::WayNote{version.slot, way});
  if (!owes_marks(listener, told, assembly)) return;
  const auto tells = [&](Mark mark) { return tell_marks(listener, told, assembly, mark); };
  if (tells(Mark::held) && tells(Mark::started) && tells(Mark::given) && (!listener.near || tells(Mark::claimed)))
    told.revision = revision_of(assembly, listener);
}

void Announcer::tell_items(Listener& listener) const {
  wire::Neighbour& neighbour = *listener.neighbour;
  std::vector<wire::Slot> slots;
  for (auto& [name, item] : listener.agenda.items()) {
    for (const std::uint64_t number : item.topic->passed) {
      if (number < item.passed_told) continue;
      if (!neighbour.notes().has_room()) return;
      neighbour.tell(wire::PassNote{to_bytes(catalogue_.passed().at(number).bytes())});
      item.passed_told = number + 1;
    }
    std::ranges::copy(item.topic->versions, std::back_inserter(slots));
  }
  const auto describe_all = [&](std::span<const wire::Slot> patches) {
    for (const wire::Slot slot : patches) describe(listener, catalogue_.versions().at(slot));
  };
  for (const wire::Slot slot : in_order(listener, std::move(slots))) {
    if (!neighbour.notes().has_room()) return;
    const catalogue::Version& version = catalogue_.versions().at(slot);
    const std::span patches = catalogue_.patches_of(version.head->name);
    if (const auto owed = patches_owed(listener, patches); owed.size() <= kPatchesFirstMax) introduce(listener, owed);
    describe(listener, version);
    describe_all(patches);
  }
  for (const auto& [name, item] : listener.agenda.items()) {
    introduce(listener, patches_owed(listener, item.topic->patches));
    describe_all(item.topic->patches);
  }
}

void Announcer::tell_news(link::ConnectionId connection) {
  Listener& listener = listeners_.at(connection);
  wire::Neighbour& neighbour = *listener.neighbour;
  if (!neighbour.notes().has_room()) return;
  if (listener.agenda.owes_digest()) neighbour.tell(wire::DigestNote{listener.agenda.take_digest().encode()});
  const auto urgency = std::bind_front(&Announcer::urgency_of, this);
  if (!listener.agenda.has_backlog()) listener.agenda.take_up(urgency);
  tell_items(listener);
  while (neighbour.notes().has_room() && listener.agenda.take_up(urgency)) tell_items(listener);
}

bool Announcer::tell_marks(const Listener& listener, Told& told, const assemble::Assembly& assembly, Mark mark) {
  wire::Neighbour& neighbour = *listener.neighbour;
  const bool withheld = is_withheld(assembly, listener);
  const Bitmap none(withheld ? assembly.segments.size() : 0);
  const Bitmap &own = withheld ? none : assembly.segments.marks()[mark], &said = told.marks[mark];
  const bool repeats = mark == Mark::started;
  for (std::uint32_t end = 0;;) {
    std::uint32_t first = own.find_difference(said, end);
    if (repeats && !told.repeats.empty()) first = std::min(first, *told.repeats.begin());
    if (first == own.size()) return true;
    if (!neighbour.notes().has_room()) return false;
    const bool value = own.test(first);
    end = said.find(value, first);
    while (value && repeats && told.repeats.contains(end)) end = said.find(value, end + 1);
    end = std::min(end, own.find(!value, first));
    tell(neighbour, told, {assembly.slot, mark, value, first, end - first});
  }
}

void Announcer::tell(wire::Neighbour& neighbour, Told& told, const wire::MarkNote& note) {
  assert(note.count > 0);
  neighbour.tell(note);
  told.marks.apply(note);
  if (note.mark == Mark::started || (note.mark == Mark::held && note.value))
    told.repeats.erase(told.repeats.lower_bound(note.first), told.repeats.lower_bound(note.first + note.count));
}

void Announcer::repeat(wire::Slot slot, std::uint32_t segment) {
  for (Listener& listener : listeners_) {
    Told* told = listener.told.find(slot);
    if (told == nullptr) continue;
    told->revision.reset();
    if (told->marks[Mark::started].test(segment)) told->repeats.insert(segment);
  }
}

void Announcer::retract(link::ConnectionId connection, wire::Slot slot, std::uint32_t segment) {
  Listener& listener = listeners_.at(connection);
  if (Told* told = listener.told.find(slot)) tell(*listener.neighbour, *told, {slot, Mark::started, false, segment, 1});
}

void Announcer::retract_started(wire::Slot slot, std::uint32_t segment) {
  for (const Listener& listener : listeners_) {
    const Told* told = listener.told.find(slot);
    if (told != nullptr && told->marks[Mark::started].test(segment))
      retract(listener.neighbour->connection(), slot, segment);
  }
}

}  // namespace kestrel::serve
