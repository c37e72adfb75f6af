// How the matrix judges a figure.
#include "sim/matrix/figure.hpp"

#include <gmock/gmock.h>

#include <cmath>

#include "core/base/random.hpp"

namespace kestrel::sim::matrix {
namespace {

using testing::HasSubstr;
using testing::Optional;

constexpr double kGrain = 0.01;
constexpr Spread kStored{.median = 1.2, .p90 = 1.25, .worst = 1.3};

// Twenty seeds, of which some are `odd`.
std::vector<double> seeds(double usual, std::size_t odd_count = 0, double odd = 0) {
  std::vector values(20, usual);
  std::fill_n(values.begin(), odd_count, odd);
  return values;
}

// Each test runs again on the negated figures, where higher is better.
class Judging : public testing::TestWithParam<double> {
 protected:
  static std::optional<std::string> verdict(std::vector<double> values, std::optional<Spread> stored = kStored,
                                            std::optional<double> limit = {}, Seeds share = Seeds::nine_in_ten) {
    const double sign = GetParam();
    for (double& value : values) value *= sign;
    if (stored) stored = Spread{sign * stored->median, sign * stored->p90, sign * stored->worst};
    if (limit) *limit *= sign;
    return judge({.higher_is_better = sign < 0, .grain = kGrain, .limit = limit, .seeds = share}, values, stored);
  }
};
INSTANTIATE_TEST_SUITE_P(EitherWay, Judging, testing::Values(1.0, -1.0));

TEST_P(Judging, AShiftedMedianFails) {
  EXPECT_EQ(verdict(seeds(1.259)), std::nullopt);
  EXPECT_THAT(verdict(seeds(1.261)), Optional(HasSubstr("median")));
}

TEST_P(Judging, AFatTailFails) {
  EXPECT_EQ(verdict(seeds(1.2, 3, 1.369)), std::nullopt);
  EXPECT_EQ(verdict(seeds(1.2, 2, 1.371)), std::nullopt);
  EXPECT_THAT(verdict(seeds(1.2, 3, 1.371)), Optional(HasSubstr("90th percentile")));
}

TEST_P(Judging, OneOutlierFails) {
  EXPECT_EQ(verdict(seeds(1.2, 1, 1.659)), std::nullopt);
  EXPECT_THAT(verdict(seeds(1.2, 1, 1.661)), Optional(HasSubstr("worst")));
  EXPECT_THAT(verdict(seeds(1.2, 1, INFINITY)), Optional(HasSubstr("worst")));
}

TEST_P(Judging, AGainPasses) { EXPECT_EQ(verdict(seeds(1.1, 3, 0.1)), std::nullopt); }

TEST_P(Judging, AMissedLimitFailsWhateverTheBaselineAllows) {
  for (const auto& [share, allowed] :
       {std::pair{Seeds::half, 10U}, {Seeds::nine_in_ten, 2U}, {Seeds::nineteen_in_twenty, 1U}, {Seeds::all, 0U}}) {
    for (const auto stored : {std::optional{kStored}, std::optional<Spread>{}}) {
      EXPECT_EQ(verdict(seeds(1.2, allowed, 1.21), stored, 1.2, share), std::nullopt) << allowed;
      EXPECT_THAT(verdict(seeds(1.2, allowed + 1, 1.21), stored, 1.2, share), Optional(HasSubstr("limit"))) << allowed;
    }
  }
}

TEST_P(Judging, FewSeedsExcuseNoMiss) {
  EXPECT_THAT(verdict({1, 1, 1, 1, 1, 1, 1, 1, 2}, {}, 1.5), Optional(HasSubstr("1 of 9 seeds")));
}

// Zero over zero, say, when nothing flowed at all.
TEST_P(Judging, ASeedThatGivesNoNumberFails) {
  EXPECT_NE(verdict(seeds(1.2, 1, NAN)), std::nullopt);
  EXPECT_NE(verdict(seeds(NAN), {}, 1.5), std::nullopt);
}

// A baseline of 40 seeds and a run of 20 others, from one product whose figure has a long upper tail.
TEST_P(Judging, ChanceAlonePassesWhereAShiftDoesNot) {
  constexpr int kTrials = 2000;
  Random random(1);
  const auto draw = [&](std::size_t count, double least) {
    std::vector<double> values(count);
    for (double& value : values) value = least - 0.01 * std::log((1 - random.uniform()) * (1 - random.uniform()));
    return values;
  };
  int false_alarms = 0, unnoticed = 0;
  for (int trial = 0; trial < kTrials; ++trial) {
    const Spread stored = Spread::of(draw(40, 1.1), {});
    false_alarms += verdict(draw(20, 1.1), stored) ? 1 : 0;
    unnoticed += verdict(draw(20, 1.16), stored) ? 0 : 1;
  }
  EXPECT_LE(false_alarms, kTrials / 1000);
  EXPECT_LE(unnoticed, kTrials / 100);
}

TEST(Spread, RunsFromTheBestSeedToTheWorst) {
  const std::vector<double> values{3, 10, 1, 8, 5, 6, 7, 4, 9, 2};
  EXPECT_THAT(Spread::of(values, {}), testing::FieldsAre(5, 9, 10));
  EXPECT_THAT(Spread::of(values, {.higher_is_better = true}), testing::FieldsAre(6, 2, 1));
  EXPECT_THAT(Spread::of({7}, {}), testing::FieldsAre(7, 7, 7));
}

}  // namespace
}  // namespace kestrel::sim::matrix
