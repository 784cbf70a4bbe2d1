#include <array>
#include <bit>

#include "compiler/encoding.h"
#include "engine/transforms/transforms.h"

namespace paulimesh {
namespace {

// Returns each mode of `source` as a product of the modes of `target`.
std::vector<SignedModeList> express_modes(const Basis& source, const Basis& target) {
  const Encoding encoding = derive_encoding(target);
  std::vector<SignedModeList> images;
  images.reserve(source.modes.size());
  for (const PauliString& mode : source.modes) images.push_back(encoding.encode_pauli(BlockString(mode)));
  return images;
}

// Multiplies the images of a key's modes as dense bits. Each image stores only the words that it affects.
class KeyRewriter {
 public:
  KeyRewriter(const Basis& from, const Basis& to, const KeyFormat& format) : algebra_(from.algebra), format_(format) {
    for (const SignedModeList& image : express_modes(from, to)) add_image(image);
  }

  // Stores the same string in the new basis in `product`, with one bit for each mode. Returns true if its sign changes.
  bool rewrite_modes(const ModeList& modes, LongKeyWords& product) const {
    const uint32_t word_count = format_.get_word_count(kLongClass);
    std::fill_n(product.begin(), word_count, 0);
    uint32_t exponent = has_imaginary_phase(algebra_, modes) ? 1 : 0;
    uint64_t exchanged = 0;
    for (const Mode mode : modes) {
      const Image& image = images_[mode];
      exponent += image.exponent;
      for (const ImageWord& word : std::span(&words_[image.first_word], image.word_count)) {
        exchanged ^= product[word.index] & word.passed_modes;
        product[word.index] ^= word.modes;
      }
    }
    // The string is Hermitian, so an odd exponent is the imaginary phase of the product's own modes.
    exponent += 2 * __builtin_parityll(exchanged);
    return (exponent & 2) != 0;
  }

 private:
  struct ImageWord {
    uint64_t modes = 0;
    uint64_t passed_modes = 0;  // Modes of a left factor that change the sign when the image is sorted into it.
    uint32_t index = 0;
  };
  // i^exponent times the ascending product of its modes.
  struct Image {
    uint32_t first_word = 0;
    uint32_t word_count = 0;
    uint32_t exponent = 0;
  };

  void add_image(const SignedModeList& image) {
    const auto first_word = static_cast<uint32_t>(words_.size());
    auto mode = image.modes.begin();
    uint64_t higher_words = 0;  // The passed modes in the words that follow.
    for (uint32_t index = 0; index < format_.get_word_count(kLongClass); ++index) {
      ImageWord word{0, higher_words, index};
      for (; mode != image.modes.end() && *mode / 64 == index; ++mode) {
        const uint64_t bit = uint64_t{1} << (*mode % 64);
        word.modes |= bit;
        if (algebra_ == Algebra::kMajorana) {
          word.passed_modes ^= ~(bit | (bit - 1));
          higher_words = ~higher_words;
        } else if (*mode % 2 == 0) {
          word.passed_modes |= bit << 1;
        }
      }
      if ((word.modes | word.passed_modes) != 0) words_.push_back(word);
    }
    images_.push_back({first_word, static_cast<uint32_t>(words_.size()) - first_word,
                       (image.sign < 0 ? 2U : 0U) + (has_imaginary_phase(algebra_, image.modes) ? 1U : 0U)});
  }

  Algebra algebra_;
  const KeyFormat& format_;
  std::vector<Image> images_;
  std::vector<ImageWord> words_;
};

// Gives every string the label that it had before, so that no term changes its partition.
void transform_labels(WorkerOperator& state, const Basis& from, const Basis& to) {
  PartitionMap map = state.context.ownership->get_map();
  std::vector<Label> labels;
  for (const SignedModeList& image : express_modes(to, from)) labels.push_back(map.get_label(image.modes));
  map.mode_labels = std::move(labels);
  state.context.ownership.emplace(std::move(map), state.format);
}

}  // namespace

void change_basis(WorkerOperator& state, const Basis& from, const Basis& to) {
  const KeyRewriter rewriter(from, to, state.format);
  TermTable& table = *state.table;
  const TermStore& store = table.get_store();
  table.drop_index();
  table.discard_factor_codes();
  table.close_blocks();
  table.visit_blocks([&](TermId block, uint32_t thread_index) {
    ModeList& modes = state.workspaces[thread_index].modes;
    const SizeClass size_class = store.get_size_class(block);
    LongKeyWords long_words;
    store.visit_block(block, [&](TermId id) {
      state.format.unpack_modes(store.get_key(id), modes);
      const double sign = rewriter.rewrite_modes(modes, long_words) ? -1 : 1;
      for (double& column : std::span(store.get_columns(id), state.layout.get_column_count())) column *= sign;
      const PackedKey key = state.format.pack_dense_words(long_words.data());
      if (state.format.get_size_class(key) == size_class) {
        state.format.store_key(key, size_class, store.get_key_words(id));
      } else {
        table.store_term(key, store.get_columns(id), thread_index);
        store.free_slot(id);
      }
    });
  });
  table.reclaim_slots();
  if (state.context.ownership) transform_labels(state, from, to);
}

}  // namespace paulimesh
