#include "core/field/field.hpp"

#include <gtest/gtest.h>

#include "core/base/bytes.hpp"
#include "core/base/random.hpp"

namespace kestrel::field {
namespace {

// Long multiplication, which shares nothing with the tables.
std::uint8_t slow_times(unsigned a, unsigned b) {
  unsigned product = 0;
  for (unsigned bit = 0; bit < 8; ++bit) product ^= ((b >> bit) & 1) * (a << bit);
  for (unsigned bit = 14; bit >= 8; --bit) product ^= ((product >> bit) & 1) * (0x11DU << (bit - 8));
  return product;
}

Bytes random_bytes(std::size_t count, Random& random) {
  Bytes bytes(count);
  for (std::uint8_t& byte : bytes) byte = random.next();
  return bytes;
}

TEST(Field, EveryProductAndInverseIsRight) {
  for (unsigned a = 0; a < 256; ++a) {
    for (unsigned b = 0; b < 256; ++b) ASSERT_EQ(times(a, b), slow_times(a, b)) << a << " * " << b;
  }
  for (unsigned a = 1; a < 256; ++a) ASSERT_EQ(slow_times(a, inverse(a)), 1) << a;
}

TEST(Field, AKernelIsChosenByNameOrElseTheFastest) {
  for (const Kernel* usable : kernels()) EXPECT_EQ(&choose_kernel(usable->name), usable);
  EXPECT_STREQ(choose_kernel("Scalar").name, "scalar");
  EXPECT_EQ(&choose_kernel(""), kernels().back());
  EXPECT_EQ(&choose_kernel("mmx"), kernels().back());
#ifdef __aarch64__
  EXPECT_STREQ(kernels().back()->name, "neon");
#endif
}

class EachKernel : public testing::TestWithParam<const Kernel*> {};

INSTANTIATE_TEST_SUITE_P(Field, EachKernel, testing::ValuesIn(kernels()),
                         [](const auto& kernel) { return kernel.param->name; });

TEST_P(EachKernel, MultipliesEveryByteByEveryFactor) {
  Bytes source(256);
  Bytes target(256);
  for (unsigned i = 0; i < 256; ++i) source[i] = i;
  const std::uint8_t* from = source.data();
  std::uint8_t* to = target.data();
  for (const std::uint8_t& factor : source) {
    GetParam()->multiply({&factor, &from, 1, &to, 1, target.size(), false});
    for (unsigned i = 0; i < 256; ++i) ASSERT_EQ(target[i], slow_times(factor, i)) << +factor << " * " << i;
  }
}

// The rows lie at odd addresses with a gap after each, so a stray write shows too.
TEST_P(EachKernel, MultipliesMatricesOfAnyShape) {
  Random random(1);
  for (std::size_t length = 0; length < 450; ++length) {
    SCOPED_TRACE(length);
    const std::size_t stride = length + 1 + random.below(7);
    std::vector<const std::uint8_t*> sources(random.below(12));
    std::vector<std::uint8_t*> targets(random.below(20));
    const Bytes factors = random_bytes(sources.size() * targets.size(), random);
    const Bytes in = random_bytes(sources.size() * stride, random);
    Bytes out = random_bytes(targets.size() * stride, random);
    const bool accumulate = random.chance(0.5);

    Bytes expected = out;
    for (std::size_t s = 0; s < sources.size(); ++s) sources[s] = &in[s * stride + 1];
    for (std::size_t t = 0; t < targets.size(); ++t) {
      targets[t] = &out[t * stride + 1];
      for (std::size_t i = 0; i < length; ++i) {
        std::uint8_t& sum = expected[t * stride + 1 + i];
        if (!accumulate) sum = 0;
        for (std::size_t s = 0; s < sources.size(); ++s) sum ^= times(factors[t * sources.size() + s], sources[s][i]);
      }
    }
    GetParam()->multiply(
        {factors.data(), sources.data(), sources.size(), targets.data(), targets.size(), length, accumulate});
    ASSERT_EQ(out, expected);
  }
}

TEST_P(EachKernel, EliminatesInMatricesOfAnyShape) {
  Random random(2);
  for (std::size_t length = 1; length < 200; ++length) {
    SCOPED_TRACE(length);
    const std::size_t count = random.below(150);
    const std::size_t column = random.below(length);
    const auto scale = static_cast<std::uint8_t>(random.next());
    const Bytes pivot = random_bytes(length, random);
    Bytes rows = random_bytes((count + 1) * length, random);

    Bytes expected = rows;
    for (std::size_t i = 0; i < count * length; ++i) {
      expected[i] ^= times(times(rows[i / length * length + column], scale), pivot[i % length]);
    }
    GetParam()->eliminate({rows.data(), count, length, column, pivot.data(), scale});
    ASSERT_EQ(rows, expected);
  }
}

}  // namespace
}  // namespace kestrel::field
