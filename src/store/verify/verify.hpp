// Reads every byte of this machine's bundles again. It is safe while a peer runs.
#pragma once

#include "store/records/report.hpp"
#include "store/verify/comparison.hpp"

namespace kestrel::verify {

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
