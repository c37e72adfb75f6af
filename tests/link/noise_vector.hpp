// Noise_IXpsk0_25519_ChaChaPoly_SHA256, made by make_noise_vector.py.
#pragma once

namespace kestrel::link::testing {

constexpr const char* kFirst =
    "ad33d5e2c1fea5708f7203d759a3826f3df7b1fe73fc7d7493bea6a04fb5d1542b7ddc171c1c5279dd634fa56378d8aa5b1a7b4dd5b721c72b"
    "680188c4ea444597ea3b39a93ee3b626e9164e086b7c56f011cf6ca31fee1c4f1c1283746c80da43c9103d60";
constexpr const char* kSecond =
    "9a7c393f85137b3ee5127b6b3c25179088ef8a109843e29fcfe9b95171c3f21acefd5b5271e4c50849cdf8bc9814306def23b703261a2dd206"
    "8f4bc2938a7773184354376045c7acd2d444cc3e6b7d884db7d1020a07cb837bdd4c78273c08281e8593b1a991";
constexpr const char* kForwards = "130500020100e3349028f5d91d40db136fddf9e5da04e42ef0edeb";
constexpr const char* kBackwardsAes = "130500020100ef3d14020f67d6407c3fbd236714b0fcf5eb5c6b38fc";

}  // namespace kestrel::link::testing
