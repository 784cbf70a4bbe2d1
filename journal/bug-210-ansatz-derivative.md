# Bug 210: an ansatz of ry and rzz has derivatives 5 to 15 bars off

**Found by.** A model tester, in the fixes of bugs 72 and 190.

**How it showed.** With a shared small angle on a regular graph, 24 of 300 derivatives exceeded their bars.

**Cause.** The ry creates the order, so U is 0. The value's correction shows the error, but a derivative has no correction,
and its error is that of the value times the branches' order over the angle. Also, a sample of 256 terms could hold no term
with a truncated branch; the derivative of a parity of 18 qubits then missed by 10 bars.

**Fix.** The largest correction over the magnitudes of all truncated branches is their mean value. A derivative's bar is at
least the margin times that value times the magnitudes of the branches' derivatives. The sample grows until 256 of its terms
have a truncated branch, or it has 8,192 terms.

**Test.** `layered_ansatz_derivative_exceeds_bar.py`, `ansatz_derivative_exceeds_bar.py` and
`test_derivative_of_a_parity_whose_small_terms_lose_the_branches`.

**Cost.** Wider bars of derivatives, larger samples, and two optional fields in `error_scales`.
