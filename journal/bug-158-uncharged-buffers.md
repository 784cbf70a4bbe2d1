# Bug 158: uncharged buffers, and machines that vanished

- **Found by:** Models, in earlier measurements and in [a reading of the code](second-reading-0.3.md).
- **State:** Open. No fix was tried.
- **Symptom:** Four virtual machines vanished during large runs, with their logs ([full night](full-night.md),
  [wave pipeline](wave-pipeline.md)). A lack of memory is neither shown nor excluded.
- **Cause:** Unknown for the machines. By reading, the kernel's socket buffers are not charged to `--memory`, nor are
  stripes that the transport has read ahead. Those are at most what the neighbors send in two stages.
- **Tests:** None. The losses have no known trigger, and no cluster of virtual machines was available.
