// A segment's plain bytes to its blob and back. A packed blob is one zstd frame for each chunk, so that a peer which
// has some of the chunks also knows those parts of the blob. All of this is thread-safe.
#pragma once

#include "bundle/index.hpp"
#include "core/crypto/fingerprint.hpp"

namespace kestrel::bundle {

// The release of zstd in this program.
std::uint32_t packer();

// Whether pack() can be expected to work on this index. If not, whoever wants to serve a packed segment must keep
// its blob as it arrived.
[[nodiscard]] bool packs_alike(const Index& index);

// The blob of a segment whose plain bytes have passed their hash: the same pointer unless it is packed. Null if this
// program's zstd gives other bytes than the signed ones.
SharedBytes pack(const Segment& segment, SharedBytes plain);

// The plain bytes of a blob that has passed its hash: the same pointer unless it is packed. They pass their own hash,
// or this fails, which means that the publisher signed a malformed version. Plain bytes may be given for the blob.
Result<SharedBytes> unpack(const Segment& segment, SharedBytes blob);
// The same. `fingerprint` is that of the blob or empty, and becomes that of the result or empty.
Result<SharedBytes> unpack(const Segment& segment, SharedBytes blob, std::optional<crypto::Fingerprint>& fingerprint);

// Appends one zstd frame.
void append_frame(Bytes& out, ByteView plain);
// The content of a run of frames, unless it is malformed or longer than `bytes_max`.
std::optional<Bytes> read_frames(ByteView frames, std::size_t bytes_max);
// The length of the first frame, or 0 if it is malformed.
std::size_t frame_length(ByteView frames);
// A frame for each chunk of `plain`.
Bytes frame_chunks(ByteView plain, const Seams& seams);

}  // namespace kestrel::bundle
