# PROMISE-121: a disk with a damaged index page of its archive freed no leaked block

- **Found by** an independent test of recorded histories under faults, run by a model.
- **Symptom.** On one disk, index pages of a volume and of the monitors' archive were damaged. After a scrub and the volume's deletion, that disk still used 26.5 MiB,
  and the other two 0.2 MiB. Health was `ok`, and the leak survived a restart.
- **Cause.** The leak collector waits at a damaged chunk until it is restored. No peer can restore the archive or the deletion log, and nothing deleted their damaged chunks.
  A witness also kept reporting an archive that it could not read, unless the damage was in its last block.
- **Fix.** A server withdraws a damaged archive, so that the leader sends a witness a new copy. It erases the slot once it has that copy, or has stored a later commit.
  A damaged segment of the deletion log is erased, and written again from the generation table.
- **Rejected.** Letting the collector skip the chunk: it would free the blocks of a page that may become readable again.
- **Cost.** A disk that has ever had a bad block lists its damaged chunks every few seconds.
- **Tests.** The scenario `replace_damaged_deletion_log`, and `test_deleted_volume_is_freed_beside_a_damaged_index_page_of_the_archive`, in `.ci/run full`.
