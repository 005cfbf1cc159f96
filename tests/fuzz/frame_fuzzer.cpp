// The frames and the error read from a stream must not depend on how the stream is split into reads.
#include "common/wire.h"
#include "fuzz/fuzz_target.h"
#include "io/frame.h"

namespace batchstore {
namespace {

constexpr size_t kMaxPayloadBytes = 1000;

struct ParsedStream {
  Buffer reencoded_frames;
  absl::Status status;
  bool operator==(const ParsedStream&) const = default;
};

ParsedStream parse_stream(Bytes stream, size_t read_size) {
  ChunkPool pool;
  FrameReader reader;
  ParsedStream result;
  for (size_t offset = 0; offset < stream.size(); offset += read_size) {
    const Bytes piece = stream.subspan(offset, std::min(read_size, stream.size() - offset));
    const Buffer copy(piece.begin(), piece.end());  // Lets AddressSanitizer see reads past the piece.
    Bytes input = copy;
    absl::StatusOr<Bytes> frame;
    while ((frame = reader.read_frame(input, kMaxPayloadBytes, pool)).ok() && !frame->empty()) {
      BATCHSTORE_CHECK(frame->size() <= kMaxPayloadBytes);
      const Buffer encoded = encode_frame(*frame, reader.has_renewal_frame() ? kRenewalFrameFlag : 0);
      result.reencoded_frames.insert(result.reencoded_frames.end(), encoded.begin(), encoded.end());
    }
    result.status = frame.status();
    if (!frame.ok()) break;
    BATCHSTORE_CHECK(input.empty() && reader.get_buffered_bytes() <= 2 * kMaxPayloadBytes);
  }
  return result;
}

}  // namespace

void check_input(Bytes input) {
  uint8_t read_size = 0;
  if (!wire::consume_value(input, read_size)) return;
  const ParsedStream whole = parse_stream(input, input.size());
  BATCHSTORE_CHECK(std::ranges::equal(whole.reencoded_frames, input.first(whole.reencoded_frames.size())));
  BATCHSTORE_CHECK(parse_stream(input, size_t{read_size} + 1) == whole);
}

}  // namespace batchstore
