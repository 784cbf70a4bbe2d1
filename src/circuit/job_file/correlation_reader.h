#pragma once

#include <optional>

#include "circuit/job_file/correlator_context.h"

// Equal-time correlations that are evaluated from their factors.
namespace paulimesh {

// Returns whether `field` is a correlation quantity that has no product to propagate: a connected one, or all pairs.
bool requires_factors(const JsonField& field);

// Reads such a quantity, as one observable for all its pairs.
Observable read_correlations(const JsonField& field, CorrelatorContext& context);

// `product` is what read_quantity gave for `field` and `map_site`. Returns it with its factors in place of its terms if
// it is a correlation of two sites whose job allows that, and otherwise unchanged.
Observable factorize_correlation(Observable product, const JsonField& field, std::optional<uint32_t> map_site,
                                 CorrelatorContext& context);

}  // namespace paulimesh
