# Bug 158: uncharged buffers, and machines that vanished

- **Found by:** Models, in earlier measurements and in [a reading of the code](second-reading-0.3.md).
- **Symptom:** Four virtual machines vanished during large runs, with their logs ([full night](full-night.md),
  [wave pipeline](wave-pipeline.md)). A lack of memory is neither shown nor excluded, and no cluster of virtual machines
  was available. By reading, socket buffers and the stripes that the transport reads ahead are not charged to a run.
- **State:** The buffers broke no promise in the measurements below, so nothing was changed. Stripes are resident memory,
  which a step checks every MiB, and the senders' windows follow the least free memory of all members. Socket buffers
  are documented as not counted, and are part of the sixteenth that a worker keeps back.
- **Measurement:** A 12-qubit chain at cutoff 0 and a 6x6 quench at 4e-6, with `--random-hash`, for up to 110 s. One
  worker was stopped and continued several times a second, so that its neighbors ran ahead. The bound is `--memory` plus
  10% and 16 MiB. More than 8 workers and real links were not measured.

| Job | `--memory` in MiB, and threads | Largest `VmHWM` | Bound | Stopped worker's socket buffers |
|---|---|---|---|---|
| Chain | 2 x 200, 2 | 189 | 236 | 1.6 |
| Chain | 64 beside 5 x 512, 1 | 53 on the small one | 86 | 1.0 |
| Quench | 4 x 256, 1 | 262 | 297 | 1.7 |
| Quench | 8 x 96, 1 | 85 | 121 | 0.3 |
| Quench | 64 beside 2 x 1024, 2 | 56 on the small one | 86 | 0.6 |
