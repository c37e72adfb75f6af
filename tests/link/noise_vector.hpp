// Noise_IXpsk0_25519_ChaChaPoly_SHA256, made by make_noise_vector.py.
#pragma once

namespace kestrel::link::testing {

constexpr const char* kFirst =
    "ad33d5e2c1fea5708f7203d759a3826f3df7b1fe73fc7d7493bea6a04fb5d154669f3c4ce8ec64a4764c86e857a13a3821e4e5c6a80139005c"
    "411f0470c26ba4fd2bb82715337d38862aae7d419442aa32c7522db25a095befd8f00ae5ea2c865fe2cb53e5";
constexpr const char* kSecond =
    "9a7c393f85137b3ee5127b6b3c25179088ef8a109843e29fcfe9b95171c3f21a35d3dc4b0dfe5830cb50c8311b8d74c4223cd15bfa7bc636c9"
    "60827e3c322e2080400537f86314beb23a6067cc26d54d2cd9e303290e462255ced4f84c1f2ad32971a70a9dc3";
constexpr const char* kForwards = "5305000201000a3ccee6d42b640f62409acea2cf9bbd05b91d7866";
constexpr const char* kBackwardsAes = "530500020100a3e5c21064fc60565842aff7b4c4605dfc59eb6a1d9c";

}  // namespace kestrel::link::testing
