# PROMISE-121: a disk with a damaged index page of its archive frees no leaked block

- **Found by** an independent test of recorded histories under faults, run by a model.
- **Symptom.** On one disk, index pages of a volume and of the monitors' archive were damaged. After a scrub and the volume's deletion, that disk still used 26.5 MiB,
  and the other two 0.2 MiB. Health is `ok`, and the leak survives a restart.
- **Cause,** by reading. The leak collector (`storage/operations/leak_collector.cc`) waits at a damaged chunk until it is restored, and so never sweeps. The archive's chunk
  is never restored or deleted: the repairer skips it, and the commit voter only switches to the other slot.
- **Open.** No fix was tried. A lead is to delete the damaged slot's chunk once the other slot has a complete archive.
- **Test.** `tests/known_bugs/test_leaked_block_bugs.py`. It passes if the archive's pages stay intact.
