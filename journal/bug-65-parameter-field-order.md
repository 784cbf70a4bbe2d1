# Bug 65: the order of the fields in `parameters` changes the bits

**Found by.** A model tester.

**How it showed.** An angle of three parameters gave values, gradients and digests that depended on that order.

**Cause.** A parameter's index followed the first point's fields, and sums over parameters follow the index.

**Fix.** From arithmetic 5 on, indices follow the sorted names, which covers every such sum and hash. Results still list
the parameters in the job file's order.

**Test.** `tests/faults/connectors/parameter_field_order_changes_bits.py`.

**Cost.** None.
