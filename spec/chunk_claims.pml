// Two merges of one partition, from different sources, divide its chunks (rule R11). Each must end
// with all that its source held when it began. A copy of a chunk is a set of writes, which is also
// its digest. The two chunks are in one bucket, and each is a page.

mtype = { none, claim_ignores_digest, claim_skips_busy_chunk, claim_keeps_failed_merge };

#define CHUNK_COUNT 2
#define BUSY 254
#define UNCLAIMED 255
#define source_chunk(source, chunk) sources[(source) * CHUNK_COUNT + (chunk)]
#define contains(copy, writes) (((copy) & (writes)) == (writes))

byte sources[2 * CHUNK_COUNT];
byte own[CHUNK_COUNT];
byte claims[CHUNK_COUNT] = UNCLAIMED;

// Each write reaches any of the copies at any time.
active proctype deliver_writes() {
  byte count, write, index;
  for (count : 1 .. 3) {
    atomic {
      select (write : 1 .. 2);
      select (index : 0 .. 5);
      if
      :: index < 2 * CHUNK_COUNT -> sources[index] = sources[index] | write
      :: else -> own[index % CHUNK_COUNT] = own[index % CHUNK_COUNT] | write
      fi;
      write = 0;
      index = 0
    }
  }
}

active [2] proctype merge_partition() {
  byte source = _pid % 2, chunk, listed, initial[CHUNK_COUNT];
  atomic {
    initial[0] = source_chunk(source, 0);
    initial[1] = source_chunk(source, 1)
  }
  for (chunk : 0 .. CHUNK_COUNT - 1) {
    if
    :: source_chunk(source, 0) == own[0] && source_chunk(source, 1) == own[1] -> break
    :: listed = source_chunk(source, chunk)
    fi;
    if
    :: listed == own[chunk]
    :: claims[chunk] == listed
    :: DEFECT == claim_ignores_digest && claims[chunk] < BUSY
    :: DEFECT == claim_skips_busy_chunk && claims[chunk] == BUSY
    :: atomic { claims[chunk] != BUSY && claims[chunk] != listed -> claims[chunk] = BUSY };
       if
       :: own[chunk] = own[chunk] | source_chunk(source, chunk);
          claims[chunk] = listed
       :: claims[chunk] = (DEFECT == claim_keeps_failed_merge -> listed : UNCLAIMED);
          goto failed
       fi
    fi
  }
  assert(contains(own[0], initial[0]) && contains(own[1], initial[1]));
failed:
  skip
}
