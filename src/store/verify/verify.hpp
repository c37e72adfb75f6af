// Reads every byte of this machine's bundles again. It is safe while a peer runs.
#pragma once

#include "bundle/index.hpp"
#include "bundle/work.hpp"
#include "core/base/time.hpp"
#include "store/records/report.hpp"

namespace kestrel::verify {

struct Difference {
  enum class Kind : std::uint8_t {
    missing,
    extra,
    differs,
    unchecked,  // nothing is known against the file, but some of it could not be read from the medium
    doubtful,   // it shares a failed segment with a file that differs, and the index has no hash to clear it
  };
  Kind kind;
  std::string path;    // raw bytes, starting with the bundle's own path: print it with bundle::shown
  std::string detail;  // what differs, or what kept it from being checked
  bool operator==(const Difference&) const = default;
};
std::string_view to_string(Difference::Kind kind);

// Waits for that long. If it is empty, nothing is waited for.
using Pause = std::function<void(Duration)>;

// Is told which segments had wrong content or could not be read, if any had.
using OnFlaws = std::function<void(std::vector<std::uint32_t>)>;

// In order of path. A missing or extra folder is named, and its contents are not.
std::vector<Difference> compare(disk::FileSystem& disk, const std::string& top, const bundle::Index& index,
                                const bundle::ParallelFor& parallel = {}, const bundle::OnProgress& progress = {},
                                const Pause& pause = {}, const OnFlaws& on_flaws = {});

// The same for names, kinds, sizes and databases' logs alone. It reads no content.
std::vector<Difference> compare_names(disk::FileSystem& disk, const std::string& top, const bundle::Index& index);

struct VerifyRequest {
  std::string state;
  std::string out;
  crypto::PublicKey publisher{};
  std::string name;  // only this bundle. Empty for all
  bundle::ParallelFor parallel;
  bundle::OnProgress progress;  // starts again for each bundle
  Pause pause;
  // Tells the peer of a finding. Only if it is set are findings recorded, and nothing else is ever written.
  std::function<void(const bundle::VersionId&, std::vector<std::uint32_t>)> on_flaws;
  std::vector<records::PeerWord> words;
};

struct Verdict {
  // The version that the files were held against. Of damaged records it has only the name and number, if even those.
  std::optional<bundle::Head> head;
  std::string path;
  std::string problem;                  // what else is wrong, such as that the newest version is not all here
  std::vector<Difference> differences;  // none is `unchecked` or `doubtful`: those are problems
  std::string obstacle;                 // withdrawn files that lie beside the copy, which may itself be sound
  std::vector<std::uint32_t> flawed;    // segments that had wrong content or could not be read

  // An extra file is no fault: programs leave caches beside what they read.
  [[nodiscard]] std::size_t faults() const {
    return differences.size() -
           static_cast<std::size_t>(std::ranges::count(differences, Difference::Kind::extra, &Difference::kind));
  }
  [[nodiscard]] bool ok() const { return problem.empty() && faults() == 0; }
  [[nodiscard]] bool passes() const { return ok() && obstacle.empty(); }
};

// One verdict for each bundle. Fails with not_found if there is none.
Result<std::vector<Verdict>> verify(disk::FileSystem& disk, const VerifyRequest& request);

}  // namespace kestrel::verify
