// Noise_IXpsk0_25519_ChaChaPoly_SHA256, made by make_noise_vector.py.
#pragma once

namespace kestrel::link::testing {

constexpr const char* kFirst =
    "ad33d5e2c1fea5708f7203d759a3826f3df7b1fe73fc7d7493bea6a04fb5d154c952f32de95cb04f6d5bf029e3d24fa29b392931dfbc854bba"
    "6987c1bc6a3352ae0cb9d6885a20a15d3d5c29812ed03a0ca5cb3ab695ef481b22eed98a3e64b16a7fa1bcba";
constexpr const char* kSecond =
    "9a7c393f85137b3ee5127b6b3c25179088ef8a109843e29fcfe9b95171c3f21a3f9a86fd97ce73e4aa3a0a105f9d71647173e12633696bfb91"
    "562a9c89da109fce0fe11c192e12f609ec0e491e54c64bddd356261df67acea284d0cb3e483024712eb14cfaa1";
constexpr const char* kForwards = "230500020100f17b092dc7da44b24d335825ad332834fa2c6417fb";
constexpr const char* kBackwardsAes = "230500020100bb71c608415e3d064b3429c04c5f6da31e291f2a185b";

}  // namespace kestrel::link::testing
