#include "store/publish/rollback.hpp"

#include <fmt/format.h>

#include <set>

#include "bundle/rivalry.hpp"
#include "bundle/target.hpp"
#include "core/disk/files.hpp"
#include "store/publish/lineage.hpp"
#include "store/publish/segment_sources.hpp"
#include "store/publish/way_back.hpp"

namespace kestrel::publish {
namespace {

using Kind = bundle::Entry::Kind;

bundle::PlainStream stream_of(const bundle::Index& index, const SegmentSources& sources) {
  return {index, [&](std::uint32_t at) { return sources.read(index.segments[at].plain); }};
}

Status write_file(disk::FileSystem& disk, const std::string& path, const bundle::Entry& entry,
                  bundle::PlainStream& stream, const std::function<void(std::uint64_t)>& progress) {
  const auto file = KESTREL_TRY(disk.open(path, disk::Access::create_new));
  for (std::uint64_t done = 0; done < entry.size; progress(entry.offset + done)) {
    const ByteView part = KESTREL_TRY(stream.some(entry.offset + done, entry.size - done));
    KESTREL_TRY(disk::write_with_holes(*file, done, part));
    done += part.size();
  }
  return entry.executable ? file->set_mode(0755) : Status{};
}

// Makes the files at the request's path, and gives them as an input.
Result<Input> restore(disk::FileSystem& disk, const PublishRequest& request, const Lineage::Indexed& version,
                      const SegmentSources& sources) {
  const bundle::Tree& tree = version.index.tree;
  const auto progress = [&](std::uint64_t done) {
    if (request.restore_progress) request.restore_progress(done, tree.total_bytes());
  };
  KESTREL_TRY(disk::remove_tree(disk, request.path));
  KESTREL_TRY(disk::make_private_folder(disk, disk::parent_of(request.path)));
  bundle::PlainStream stream = stream_of(version.index, sources);
  for (std::uint32_t at = 0; at < tree.entries().size(); ++at) {
    const bundle::Entry& entry = tree.entries()[at];
    const std::string path = disk::join(request.path, tree.path(at));
    if (entry.kind == Kind::folder) KESTREL_TRY(disk.make_folder(path));
    if (entry.kind == Kind::link) KESTREL_TRY(disk.make_link(path, tree.target(at)));
    if (entry.kind == Kind::file) KESTREL_TRY(write_file(disk, path, entry, stream, progress));
  }
  Input input{.top = KESTREL_TRY(disk.resolve(request.path)), .options = request.build.scan_options()};
  input.scan = KESTREL_TRY(bundle::scan(disk, input.top, input.options));
  if (input.scan.tree != tree)
    return failure(Error::Kind::bad_input, "the state folder's disk cannot hold its names and modes");
  if (version.head->is_private) input.first_private = input.top;
  return input;
}

// For a dry run: reads all that restore() would, and writes nothing.
Result<Published> foretell(const PublishRequest& request, const Lineage& lineage, const Lineage::Indexed& earlier,
                           const std::optional<Lineage::Indexed>& last, const SegmentSources& sources) {
  const bundle::ParallelFor& parallel = request.build.parallel;
  const auto check = [&](std::size_t at) -> Status {
    KESTREL_TRY(sources.read(earlier.index.segments[at].plain));
    return {};
  };
  KESTREL_TRY(bundle::for_each(parallel, earlier.index.segments.size(), check));
  Published published{.head = KESTREL_TRY(lineage.as_next(*earlier.head))};
  published.previous_number = (*lineage.newest())->number;
  const auto read = [&](std::uint64_t offset, ByteSpan out) { return stream_of(earlier.index, sources)(offset, out); };
  const bundle::Index none;
  published.changes = KESTREL_TRY(find_changes(read, earlier.index, last ? last->index : none, parallel));
  if (last) published.compared_number = last->head->number;
  std::set<bundle::BlobRef> known;
  for (const bundle::Segment& segment : (last ? last->index : none).segments) known.insert(segment.plain);
  for (const bundle::Segment& segment : earlier.index.segments)
    published.new_bytes += known.contains(segment.plain) ? 0 : segment.plain.bytes;
  return published;
}

// A machine's stored versions of one bundle, of which those may come back that are neither withdrawn nor a thief's.
class Choices {
 public:
  Choices(disk::FileSystem& disk, const PublishRequest& request, const Lineage& lineage, bundle::Head next)
      : disk_(disk),
        request_(request),
        standing_(lineage.standing()),
        next_(std::move(next)),
        stored_(find_stored(disk, request)) {}

  [[nodiscard]] const std::vector<Earlier>& stored() const { return stored_; }

  [[nodiscard]] Status check(const bundle::SignedHead& head) const {
    if (!request_.still_trusts(head)) {
      return refuse(
          fmt::format("{} v{} was signed with a key that has been replaced, and was not kept, so it may be a thief's",
                      head->name, head->number));
    }
    if (has_lost_its_number(head)) {
      return refuse(fmt::format("the {} v{} that this machine has is not the fleet's, whose publisher never knew of it",
                                head->name, head->number));
    }
    return may_come_back(head) ? Status{} : refuse(fmt::format("{} v{} has been withdrawn", head->name, head->number));
  }

  // A rollback stands in for the version whose files it has, so the same command can be given again.
  [[nodiscard]] Result<Earlier> numbered(std::uint64_t number) const {
    for (const auto field : {&bundle::Head::number, &bundle::Head::restores}) {
      const Earlier* found = nullptr;
      for (const Earlier& it : stored_) {
        const bundle::SignedHead& head = it.version.head;
        if (number == 0 || (*head).*field != number) continue;
        if (found == nullptr || !may_come_back(found->version.head)) found = &it;
        if (may_come_back(head) && head->root != found->version.head->root)
          return refuse(fmt::format("two different versions of {} have the number {}", request_.name, number));
      }
      if (found != nullptr) return Earlier{found->version, request_.audience, found->top};
    }
    return refuse(fmt::format("this machine does not have the files of {} v{}", request_.name, number));
  }

  [[nodiscard]] Result<Earlier> previous(const Lineage& lineage, bool is_in_touch) const {
    const bundle::SignedHead& newest = lineage.newest().value();
    if (!is_in_touch) {
      return refuse(fmt::format(
          "this machine has no peer that is in touch with the fleet, which may have a later version than {} v{}",
          newest->name, newest->number));
    }
    std::optional<Earlier> found = find_previous(disk_, request_, lineage);
    if (found && !found->version.head->withdrawn) return std::move(*found);
    return refuse(fmt::format("{} of what {} had before v{}",
                              newest->withdrawn ? "a withdrawal leaves no copy" : "this machine has no record",
                              newest->name, newest->number));
  }

 private:
  static constexpr std::size_t kHashDigitsShown = 12;

  // Names the versions that the operator can choose from.
  [[nodiscard]] tl::unexpected<Error> refuse(const std::string& reason) const {
    std::map<std::uint64_t, std::string> texts;
    for (const Earlier& it : stored_) {
      const bundle::SignedHead& head = it.version.head;
      if (!may_come_back(head) || has_lost_its_number(head) ||
          (texts.contains(head->number) && !head->audience.empty()))
        continue;
      texts[head->number] =
          fmt::format("v{} (content hash {}{})", head->number, to_hex(head->root.hash).substr(0, kHashDigitsShown),
                      head->audience.empty() ? "" : ", a trial for " + bundle::text_of(head->audience));
    }
    std::string list;
    for (const auto& [number, text] : texts) list += (list.empty() ? "" : "; ") + text;
    if (list.empty()) return failure(Error::Kind::not_found, "{}. Publish the files that you want", reason);
    return failure(Error::Kind::not_found,
                   "{}. Stored here: {}. Name one, as in kestrel rollback {} VERSION, with --to if it is only for some "
                   "machines. Or publish the files that you want",
                   reason, list, request_.name);
  }

  // The fleet's history has another version of that number.
  [[nodiscard]] bool has_lost_its_number(const bundle::SignedHead& head) const {
    return std::ranges::all_of(standing_, [&](const bundle::SignedHead& it) {
      return it->unseen_up_to < head->number && head->number <= it->number && it->root != head->root &&
             bundle::was_signed_without(it, head);
    });
  }

  [[nodiscard]] bool may_come_back(const bundle::SignedHead& head) const {
    return request_.still_trusts(head) && !head->withdrawn && head->number >= next_.floor &&
           !bundle::has_missed_withdrawal(*head, next_);
  }

  disk::FileSystem& disk_;
  const PublishRequest& request_;
  std::span<const bundle::SignedHead> standing_;
  bundle::Head next_;  // that the rollback will have
  std::vector<Earlier> stored_;
};

// `request` is the lineage's.
Result<RolledBack> sign_again(disk::FileSystem& disk, PublishRequest& request, Lineage& lineage,
                              const Lineage::Indexed& earlier, std::uint64_t content_of,
                              const std::vector<Earlier>& stored) {
  const bundle::SignedHead newest = *lineage.newest();
  records::Past past(disk, request.state, request.name);
  const std::optional<Lineage::Indexed> last = lineage.newest_indexed();
  // Of a replaced version, only what its successor lacks has been kept.
  SegmentSources sources(disk, request.state);
  if (last) sources.add_recorded(last->head, last->index);
  for (const Earlier& it : stored) {
    sources.add_stream(past.bytes_path(it.version.head->number), it.version.index);
    sources.add_recorded(it.version.head, it.version.index);
    sources.add_files(it.top, it.version.index);
  }

  request.restores = content_of;
  const std::uint64_t number = KESTREL_TRY(lineage.as_next({})).number;
  request.number = number;  // so it fails if another version comes first
  request.path = past.files_path(number);
  request.priority = request.priority.value_or(std::max(newest->priority, newest->priority + 1));
  request.allow_shrink = true;
  // With these it gets its earlier content hash.
  request.build.geometry = earlier.head->geometry;
  request.build.previous_target = earlier.index.segment_target;
  request.build.hashing = earlier.index.hashing();
  request.build.compress = earlier.index.packer != 0;

  const auto explain = [&](const Error& error) {
    return failure(error.kind, "{} cannot go back to v{}: {}. {}", request.name, content_of, error.message,
                   error.kind == Error::Kind::no_space
                       ? fmt::format("Its files need {} bytes in the state folder", earlier.head->total_bytes)
                       : "Publish the earlier files again");
  };
  if (request.dry_run) {
    Result<Published> told = foretell(request, lineage, earlier, last, sources);
    if (!told) return explain(told.error());
    return RolledBack{std::move(*told), content_of};
  }
  Result<Input> input = restore(disk, request, earlier, sources);
  if (const Status noted = input ? past.note_unfinished(number, content_of) : Status{}; !noted)
    input = tl::unexpected(noted.error());
  Result<Published> published = input ? publish(disk, request, std::move(*input), lineage) : explain(input.error());
  // A record that failed to sync may still be there, and its files must then stay.
  if (!published && lineage.refresh() && lineage.newest()->id() == newest.id())
    std::ignore = past.drop_if([&](std::uint64_t it) { return it == number; });
  return RolledBack{KESTREL_TRY(std::move(published)), content_of};
}

}  // namespace

Result<RolledBack> roll_back(disk::FileSystem& disk, PublishRequest request, std::optional<std::uint64_t> version,
                             const std::function<bool(const RolledBack&)>& tell) {
  if (!version) request.audience.clear();
  Lineage lineage = KESTREL_TRY(Lineage::open(disk, request));
  const bool is_in_touch = !version && lineage.is_in_touch();
  if (is_in_touch) KESTREL_TRY(lineage.refresh());  // it may only just have met the fleet
  if (!lineage.newest()) return lineage.unknown();
  const bundle::SignedHead newest = *lineage.newest();

  // Whoever repeats a command that failed or was killed does not mean to undo it.
  const std::optional<std::uint64_t> unfinished = version ? std::nullopt : lineage.unfinished_rollback();
  RolledBack done{{.head = *newest, .signed_head = newest, .unchanged = true}, unfinished.value_or(0)};
  if (!unfinished) {
    const Choices choices(disk, request, lineage, KESTREL_TRY(lineage.as_next({})));
    const Earlier earlier = KESTREL_TRY(version ? choices.numbered(*version) : choices.previous(lineage, is_in_touch));
    const bundle::SignedHead& head = earlier.version.head;
    KESTREL_TRY(choices.check(head));
    request.audience = earlier.audience;
    done.content_of = version.value_or(head->number);
    const bool is_there = version && head->root == newest->root && head->is_private == newest->is_private &&
                          lineage.has_the_terms_asked() && lineage.record() != nullptr && lineage.record()->complete;
    if (!is_there)
      done = KESTREL_TRY(sign_again(disk, request, lineage, earlier.version, done.content_of, choices.stored()));
  }
  if (done.published.unchanged) KESTREL_TRY(lineage.reaffirm());
  if ((!tell || tell(done)) && !request.dry_run)
    KESTREL_TRY(records::Past(disk, request.state, request.name).finish(done.published.head.number));
  return done;
}

}  // namespace kestrel::publish
