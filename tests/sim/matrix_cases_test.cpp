// The matrix runs without assertions or sanitizers, so builds that have them take each scripted case through one seed.
#include <gtest/gtest.h>

#include "sim/matrix/run.hpp"

namespace kestrel::sim::matrix {

void PrintTo(const Case& a_case, std::ostream* out) { *out << a_case.name; }

namespace {

class MatrixCase : public testing::TestWithParam<Case> {};
TEST_P(MatrixCase, RunsToItsEnd) {
  matrix::Run run(1);
  EXPECT_NO_THROW(GetParam().run(run));
  EXPECT_FALSE(run.samples().empty());
}
#ifdef NDEBUG
GTEST_ALLOW_UNINSTANTIATED_PARAMETERIZED_TEST(MatrixCase);
#else
INSTANTIATE_TEST_SUITE_P(Each, MatrixCase, testing::ValuesIn(scripted_cases()));
#endif

}  // namespace
}  // namespace kestrel::sim::matrix
