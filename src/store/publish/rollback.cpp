#include "store/publish/rollback.hpp"

#include <set>

#include "bundle/rivalry.hpp"
#include "core/disk/files.hpp"
#include "net/trust/records.hpp"
#include "store/publish/lineage.hpp"
#include "store/publish/segment_sources.hpp"
#include "store/publish/way_back.hpp"

namespace kestrel::publish {
namespace {

using Kind = bundle::Entry::Kind;

// Reads a version's stream, a checked segment at a time.
class CheckedStream {
 public:
  CheckedStream(const bundle::Index& index, const SegmentSources& sources) : index_(index), sources_(sources) {}

  // Some of the next `size` bytes, which stay valid until the next call.
  Result<ByteView> some(std::uint64_t offset, std::uint64_t size) {
    const bundle::Segment& segment = index_.segments[index_.segment_at(offset)];
    if (in_hand_ != segment.plain) bytes_ = KESTREL_TRY(sources_.read(segment.plain));
    in_hand_ = segment.plain;
    return ByteView(bytes_).subspan(offset - segment.offset, std::min(size, segment.end() - offset));
  }

  Status read(std::uint64_t offset, ByteSpan out) {
    for (std::size_t done = 0; done < out.size();) {
      const ByteView part = KESTREL_TRY(some(offset + done, out.size() - done));
      std::ranges::copy(part, out.subspan(done).begin());
      done += part.size();
    }
    return {};
  }

 private:
  const bundle::Index& index_;
  const SegmentSources& sources_;
  bundle::BlobRef in_hand_;
  Bytes bytes_;
};

Status write_file(disk::FileSystem& disk, const std::string& path, const bundle::Entry& entry, CheckedStream& stream,
                  const std::function<void(std::uint64_t)>& progress) {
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
  CheckedStream stream(version.index, sources);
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
  const auto read = [&](std::uint64_t offset, ByteSpan out) {
    return CheckedStream(earlier.index, sources).read(offset, out);
  };
  const bundle::Index none;
  published.changes = KESTREL_TRY(find_changes(read, earlier.index, last ? last->index : none, parallel));
  if (last) published.compared_number = last->head->number;
  std::set<bundle::BlobRef> known;
  for (const bundle::Segment& segment : (last ? last->index : none).segments) known.insert(segment.plain);
  for (const bundle::Segment& segment : earlier.index.segments)
    published.new_bytes += known.contains(segment.plain) ? 0 : segment.plain.bytes;
  return published;
}

tl::unexpected<Error> no_record(const bundle::Head& newest) {
  return failure(Error::Kind::not_found, "{} of what {} had before v{}: publish the earlier files again",
                 newest.withdrawn ? "a withdrawal leaves no copy" : "this machine has no record", newest.name,
                 newest.number);
}

Status check_may_be_undone(const PublishRequest& request, const Lineage& lineage) {
  const bundle::SignedHead& newest = *lineage.newest();
  if (request.trust && newest->basis.replacements < request.trust->basis().replacements &&
      !request.trust->retired().contains(newest.signer())) {
    return failure(Error::Kind::bad_input,
                   "another key has been replaced since {} v{}, and may have signed the last change. Publish the files "
                   "that you want instead",
                   request.name, newest->number);
  }
  const bundle::SignedHead* general = lineage.general();
  if (request.number > newest->number + 1 && general != nullptr &&
      records::has_unseen_between(**general, KESTREL_TRY(lineage.as_next({})))) {
    return failure(Error::Kind::not_found,
                   "--number passes versions of {} that this machine may not have seen, so it cannot tell what came "
                   "before them. Leave it out, or publish the files that you want",
                   request.name);
  }
  if (lineage.is_a_lone_copy()) {
    return failure(Error::Kind::not_found,
                   "this state folder has been copied or restored, so the fleet may have a later version than {} v{}. "
                   "Let its peer hear from the fleet first, or publish the files that you want",
                   request.name, newest->number);
  }
  if (general != nullptr && bundle::was_signed_without(newest, *general)) {
    return failure(Error::Kind::not_found,
                   "{} v{} is a trial whose publisher did not know of the version for all, so this machine cannot tell "
                   "which change to undo. Publish the files that you want instead",
                   request.name, newest->number);
  }
  if (!newest->audience.empty() || !lineage.has_overruled_a_version()) return {};
  return failure(
      Error::Kind::not_found,
      "{} v{} took the place of a version or withdrawal that its publisher did not know of. Publish the files "
      "that you want instead",
      request.name, newest->number);
}

Status check_may_come_back(const PublishRequest& request, const Lineage& lineage, const bundle::SignedHead& earlier) {
  if (!request.still_trusts(earlier)) {
    return failure(Error::Kind::bad_input,
                   "{} v{} was signed with a key that has been replaced, and was not kept, so it may be a thief's. "
                   "Publish the files that you want instead",
                   request.name, earlier->number);
  }
  if (earlier->withdrawn || earlier->number < KESTREL_TRY(lineage.as_next({})).floor)
    return no_record(**lineage.newest());
  return {};
}

// `request` is the lineage's.
Result<RolledBack> sign_again(disk::FileSystem& disk, PublishRequest& request, Lineage& lineage,
                              const Earlier& way_back) {
  const bundle::SignedHead newest = *lineage.newest();
  const Lineage::Indexed* earlier = &way_back.version;
  records::Past past(disk, request.state, request.name);
  const std::optional<Lineage::Indexed> last = lineage.newest_indexed();
  SegmentSources sources(disk, request.state);
  if (last) sources.add_recorded(last->head, last->index);
  const auto add_sources = [&](const Earlier& it) {
    sources.add_stream(past.bytes_path(it.version.head->number), it.version.index);
    sources.add_recorded(it.version.head, it.version.index);
    sources.add_files(it.top, it.version.index);
  };
  add_sources(way_back);
  // Of a trial, only what the rest of the fleet lacks has been kept.
  const auto general = earlier->head->audience.empty() ? std::nullopt : find_noted(disk, request, newest);
  if (general) add_sources(*general);

  request.audience = way_back.audience;
  request.restores = earlier->head->number;
  const std::uint64_t number = KESTREL_TRY(lineage.as_next({})).number;
  request.number = number;  // so it fails if another version comes first
  request.path = past.files_path(number);
  request.priority = request.priority.value_or(std::max(newest->priority, newest->priority + 1));
  request.allow_shrink = true;
  // With these it gets its earlier content hash.
  request.build.geometry = earlier->head->geometry;
  request.build.previous_target = earlier->index.segment_target;
  request.build.compress = earlier->index.packer != 0;

  const auto explain = [&](const Error& error) {
    return failure(error.kind, "{} cannot go back to v{}: {}. {}", request.name, earlier->head->number, error.message,
                   error.kind == Error::Kind::no_space
                       ? fmt::format("Its files need {} bytes in the state folder", earlier->head->total_bytes)
                       : "Publish the earlier files again");
  };
  if (request.dry_run) {
    Result<Published> told = foretell(request, lineage, *earlier, last, sources);
    if (!told) return explain(told.error());
    return RolledBack{std::move(*told), earlier->head->number};
  }
  Result<Input> input = restore(disk, request, *earlier, sources);
  if (const Status noted = input ? past.note_unfinished(number, earlier->head->number) : Status{}; !noted)
    input = tl::unexpected(noted.error());
  Result<Published> published = input ? publish(disk, request, std::move(*input), lineage) : explain(input.error());
  // A record that failed to sync may still be there, and its files must then stay.
  if (!published && lineage.refresh() && lineage.newest()->id() == newest.id())
    std::ignore = past.drop_if([&](std::uint64_t it) { return it == number; });
  return RolledBack{KESTREL_TRY(std::move(published)), earlier->head->number};
}

}  // namespace

Result<RolledBack> roll_back(disk::FileSystem& disk, PublishRequest request,
                             const std::function<bool(const RolledBack&)>& tell) {
  request.audience.clear();
  Lineage lineage = KESTREL_TRY(Lineage::open(disk, request));
  if (!lineage.newest()) return lineage.unknown();
  const bundle::SignedHead newest = *lineage.newest();
  // Whoever repeats a command that failed or was killed does not mean to undo it.
  const std::optional<std::uint64_t> unfinished = lineage.unfinished_rollback();
  if (!unfinished) KESTREL_TRY(check_may_be_undone(request, lineage));
  const std::vector<Earlier> steps = find_way_back(disk, request, lineage);
  for (const Earlier& step : steps) KESTREL_TRY(check_may_come_back(request, lineage, step.version.head));

  RolledBack done{{.head = *newest, .signed_head = newest, .unchanged = true}, unfinished.value_or(0)};
  if (steps.empty()) {
    if (!unfinished) return no_record(*newest);
    KESTREL_TRY(lineage.reaffirm());
    if (tell && !tell(done)) return done;
  }
  for (const Earlier& step : steps) {
    if (&step != &steps.front()) KESTREL_TRY(lineage.refresh());
    done = KESTREL_TRY(sign_again(disk, request, lineage, step));
    if (tell && !tell(done)) return done;
    request.number = done.published.head.number + 1;
  }
  if (!request.dry_run)
    KESTREL_TRY(records::Past(disk, request.state, request.name).finish(done.published.head.number));
  return done;
}

}  // namespace kestrel::publish
