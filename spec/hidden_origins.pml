/* The deletion of a snapshot that has clones (docs/operate/snapshots.md). The snapshot is hidden, and the
 * leader releases it when its clone count is 0. A recovery may install an outdated catalog, which is
 * unverified until the latest archive is adopted. No existing clone may read a released snapshot. */

#define none 0
#define release_with_clones 1
#define clone_hidden_snapshot 2
#define release_unverified 3

#define CLONE_COUNT 2

mtype = { VISIBLE, HIDDEN, RELEASED };

typedef Catalog {
  mtype snapshot = VISIBLE;
  /* One bit per clone. */
  byte clones = 0;
};

Catalog catalog;
Catalog archive;
/* The clones of the latest history. */
byte existing_clones = 0;
bool is_unverified = false;
bool is_data_freed = false;
mtype latest_snapshot;

active [CLONE_COUNT] proctype run_clone() {
  byte mask = 1 << _pid;
  atomic {
    !is_unverified && (catalog.snapshot == VISIBLE ||
                       (DEFECT == clone_hidden_snapshot && catalog.snapshot != VISIBLE)) ->
    catalog.clones = catalog.clones | mask;
    existing_clones = existing_clones | mask
  };
  assert(!is_data_freed);
  /* A flatten or a deletion. Only the latter accepts an unverified clone. */
  atomic {
    catalog.clones & mask ->
    catalog.clones = catalog.clones & ~mask;
    existing_clones = existing_clones & ~mask
  }
}

active proctype delete_snapshot() {
  atomic { !is_unverified && catalog.snapshot == VISIBLE -> catalog.snapshot = HIDDEN }
}

active proctype release_snapshot() {
  atomic {
    catalog.snapshot == HIDDEN && (catalog.clones == 0 || DEFECT == release_with_clones) &&
    (!is_unverified || DEFECT == release_unverified) ->
    catalog.snapshot = RELEASED;
    is_data_freed = true;
    assert(existing_clones == 0)
  }
}

/* The outdated archive may have the hidden snapshot of a one-step clone, which later clones reuse. */
active proctype reuse_snapshot() {
  byte mask = 1 << CLONE_COUNT;
  atomic {
    !is_unverified && catalog.snapshot == HIDDEN ->
    catalog.clones = catalog.clones | mask;
    existing_clones = existing_clones | mask
  };
  assert(!is_data_freed)
}

active proctype recover_catalog() {
  atomic { archive.snapshot = catalog.snapshot; archive.clones = catalog.clones };
  atomic {
    latest_snapshot = catalog.snapshot;
    catalog.snapshot = archive.snapshot;
    catalog.clones = archive.clones;
    is_unverified = true
  };
  atomic {
    catalog.snapshot = (is_data_freed -> RELEASED : latest_snapshot);
    catalog.clones = existing_clones;
    is_unverified = false
  }
}
