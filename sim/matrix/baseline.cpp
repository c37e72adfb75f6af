#include "sim/matrix/baseline.hpp"

#include <fmt/os.h>

#include <fstream>

namespace kestrel::sim::matrix {

Baseline read_baseline(const std::filesystem::path& file) {
  Baseline baseline;
  std::ifstream in(file);
  std::string key;
  for (Spread spread; in >> key >> spread.median >> spread.p90 >> spread.worst;) baseline[key] = spread;
  if (in.is_open() && !in.eof()) throw std::runtime_error(fmt::format("{}: cannot read {}", file.string(), key));
  return baseline;
}

void write_baseline(const std::filesystem::path& file, const Baseline& baseline) {
  auto out = fmt::output_file(file.string());
  for (const auto& [key, spread] : baseline) {
    out.print("{:<72} {:<10.5g} {:<10.5g} {:.5g}\n", key, spread.median, spread.p90, spread.worst);
  }
}

}  // namespace kestrel::sim::matrix
