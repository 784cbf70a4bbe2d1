#include "engine/matrix/image_signs.h"

namespace paulimesh::matrix {

ImageSigns::ImageSigns(const OrbitMap& orbits)
    : is_majorana_(orbits.get_algebra() == Algebra::kMajorana),
      mode_count_(orbits.get_mode_count()),
      observable_signs_((orbits.get_order() + kChunkSize - 1) / kChunkSize),
      images_(get_chunk_count() * mode_count_),
      mode_signs_(images_.size()) {
  for (uint32_t element = 0; element < orbits.get_order(); ++element) {
    const uint32_t chunk = element / kChunkSize;
    observable_signs_[chunk].bits[element % kChunkSize] = orbits.negates_observable(element) ? 1 : 0;
    for (size_t mode = 0; mode < mode_count_; ++mode) {
      const uint16_t signed_image = orbits.get_signed_images(element)[mode];
      images_[chunk * mode_count_ + mode].bits[element % kChunkSize] = signed_image / 2;
      mode_signs_[chunk * mode_count_ + mode].bits[element % kChunkSize] = signed_image % 2;
    }
  }
}

}  // namespace paulimesh::matrix
