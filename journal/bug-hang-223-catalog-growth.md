# HANG-223: catalog growth on a full cluster blocked deletions

- **Found by** an independent test of the limits, run by a model.
- **Symptom.** After 17,500 empty volumes on full disks of 128 MiB, no change committed, so no volume could be deleted and no server added.
- **Cause.** The leader accepted any growth. The witnesses' archives reached the disks' limit of 98%, and the failure was logged only at debug level.
- **Fix.**
  - The leader refuses a command that adds a volume or a snapshot while most witnesses have a disk without room for four times the state: two slots
    of twice a checkpoint. It does not subtract what the archive occupies already, which covers the age of the heartbeats.
  - Other commands still extend the audit log and the command journal. So a witness that cannot append erases its spare slot, which holds the
    previous copy, and logs a warning. That also gives a cluster that is stuck already the space for a deletion.
  - `status` reports a change that is not stored.
- **Cost.** Creations fail with `no_space` somewhat before the archive would be full. With 6% of a disk left and a state of 60 MB, that concerns disks under 4 GB.
- **Tests.** `test_catalog_stops_growing_before_it_blocks_a_deletion`, `test_upgrade_frees_space_for_the_archive`, `FullWitnessesTakeDeletionsAndNoFurtherVolume`.

## The catalog grows first, and the disks fill afterwards

- **Found by** an independent review of the fix, run by a model.
- **Cause.** Guests took the space that the leader's check had counted on. No new copy fitted, and appends filled the rest.
- **Fix.** A witness fills its spare slot with zeros up to 1.5 times the archive's size, within the guests' limit, so a new copy is an overwrite. The margin is for the audit log and the journal.
  If an append fails, it reports the archive without its commit, and the leader sends a copy. It erases the spare slot only if that fails too.
- **Rejected.** Compacting in place would leave all witnesses without an archive at once. A reserve in the store's capacity policy would need the archive's size there.
- **Cost.** The two slots take up to six times the state, not four. A witness writes the zeros again after a restart, which delays its first commit.
- **Test.** `test_deletion_commits_after_guests_fill_the_disks_of_a_large_catalog`.

## A full server becomes a witness

- **Found by** the same review, by reading. No run has shown the stall, which needs all five witnesses to be replaced on a full cluster.
- **Cause.** Only witnesses knew the archive's size, so any other server had only its disk's reserve for the first copy.
- **Fix.** The reply that ends an idle poll has the catalog's size, and every server allocates its spare slot from that. Earlier releases ignore such a reply.
- **Cost.** 1.5 times the catalog on each server's first disk, but only if the catalog exceeds 0.5% of that disk.
- **Not covered.** A server that was full before the catalog grew. The leader refuses that growth only when most witnesses lack the space too.
- **Test.** `test_server_that_is_no_witness_keeps_space_for_a_large_archive`.
