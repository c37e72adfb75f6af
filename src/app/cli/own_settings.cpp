#include "app/cli/own_settings.hpp"

#include "app/cli/knobs.hpp"
#include "app/cli/relabelling.hpp"
#include "core/disk/files.hpp"
#include "fleet/verdict/sites.hpp"
#include "fleet/verdict/terms.hpp"
#include "store/records/trust_files.hpp"

namespace kestrel::cli {
namespace {

constexpr std::string_view kOwnSettingsLine = "kestrel settings 1\n";

std::string own_settings_path(const std::string& state, const trust::Records& records) {
  return records::trust_path(state, records.fleet(), records::TrustFile::signed_here) + ".settings";
}

// Each with only those of its settings that are the last of this machine's, and that nobody has knowingly overruled.
std::vector<trust::Entry> read_unsettled(disk::FileSystem& disk, const std::string& state,
                                         const trust::Records& records, std::vector<trust::Entry> entries = {}) {
  const Bytes bytes = records::read_trust_file(disk, own_settings_path(state, records));
  Reader in(bytes);
  if (as_text(in.raw(kOwnSettingsLine.size())) != kOwnSettingsLine) return entries;
  while (in.left() > 0) {
    trust::Entry& entry = entries.emplace_back();
    entry.signer = in.array<sizeof(trust::Key)>();
    entry.serial = in.varint();
    Reader settings(in.sized());
    entry.settings = trust::read_settings(settings);
    if (!in.ok() || !settings.ok() || !records.publishers().contains(entry.signer)) entries.pop_back();
  }
  std::ranges::sort(entries, std::greater{}, &trust::Entry::serial);
  std::set<trust::Subject> later;
  for (trust::Entry& entry : entries) {
    std::erase_if(entry.settings, [&](const auto& it) {
      return !later.insert(it.first).second ||
             (records.settings().contains(it.first) && records.entry_for(it.first).has_seen(entry.serial));
    });
  }
  return entries;
}

}  // namespace

Status note_own_settings(disk::FileSystem& disk, const std::string& state, const trust::Records& records,
                         const trust::Entry& entry) {
  Bytes bytes = to_bytes(as_bytes(kOwnSettingsLine));
  Writer out(bytes);
  for (const trust::Entry& own : read_unsettled(disk, state, records, {entry})) {
    if (own.settings.empty()) continue;
    out.raw(own.signer);
    out.varint(own.serial);
    out.sized(trust::encode_settings(own.settings));
  }
  return disk::replace_file(disk, own_settings_path(state, records), bytes, disk::Access::create_private);
}

std::map<trust::Subject, trust::Subject> last_settings(const trust::Records& records,
                                                       std::span<const trust::Acquaintance> machines) {
  std::map<trust::Subject, trust::Subject> last;
  for (const trust::Acquaintance& machine : machines) {
    const std::map<trust::Subject, bool> own = verdict::Terms::of(records, machine.name, machine.id, "").own;
    for (const auto& [subject, is_last] : own) {
      const auto wins = [knob = subject.knob](const auto& it) { return it.second && it.first.knob == knob; };
      // A name that several machines have counts while it is the last for any.
      if (is_last || !last.contains(subject)) last[subject] = std::ranges::find_if(own, wins)->first;
    }
  }
  return last;
}

std::vector<trust::Acquaintance> machines_in(const census::View& view) {
  std::vector<trust::Acquaintance> machines;
  machines.reserve(view.rows.size());
  for (const census::Row& row : view.rows) machines.push_back({row.id, row.status.name});
  return machines;
}

LostSettings LostSettings::read(disk::FileSystem& disk, const std::string& state, const trust::Records& records,
                                std::span<const trust::Acquaintance> machines) {
  const trust::Settings& all = records.settings();
  LostSettings lost{read_unsettled(disk, state, records)};
  if (lost.entries.empty()) return lost;
  const std::map<trust::Subject, trust::Subject> last = last_settings(records, machines);
  for (trust::Entry& entry : lost.entries) {
    for (const auto& [given, value] : std::exchange(entry.settings, {})) {
      trust::Subject subject = given;
      const bool is_for_site = given.scope == trust::Scope::site && given.knob != trust::Knob::site;
      const auto label = is_for_site ? successor_of(all, given.name) : std::nullopt;
      if (label) subject.name = verdict::site_key(*label);
      const auto found = all.find(last.contains(subject) ? last.at(subject) : subject);
      const trust::Entry* ruling = found != all.end() ? &records.entry_for(found->first) : nullptr;
      const bool has_later = ruling != nullptr && ruling->serial >= entry.serial;
      // By another of the machine's names, it may have been overruled knowingly, or from here.
      if (has_later && found->first != subject &&
          (ruling->has_seen(entry.serial) ||
           std::ranges::count(lost.entries, ruling->serial, &trust::Entry::serial) > 0))
        continue;
      // A site's new label has left it behind, unless that has been given another value since.
      const bool has_lost = label ? !has_later : has_later;
      if (has_lost && (found == all.end() ? value.has_value() : found->second != value))
        entry.settings[subject] = value;
    }
  }
  std::erase_if(lost.entries, [](const trust::Entry& it) { return it.settings.empty(); });
  return lost;
}

std::string LostSettings::text() const {
  trust::Settings all;
  for (const trust::Entry& entry : entries) all.insert(entry.settings.begin(), entry.settings.end());
  if (all.empty()) return "";
  return fmt::format(
      "what was set here has lost to a setting whose signer had not heard of it: {}. Check both "
      "machines' dates, and set here what shall hold",
      settings_text(all));
}

}  // namespace kestrel::cli
