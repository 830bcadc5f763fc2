# HANG-111: a gateway that goes back is refused a volume whose address is not shared

- **Found by** an independent test of the fixes for renames, run by a model.
- **How it showed.** A volume was renamed and its name reused before either was attached. Their gateway went back to 0.1.0 after finalization, and
  the second volume's reads waited until it was upgraded again.
- **Cause.** The check of [DATA-81](bug-data-81-rename-and-previous-gateway.md) counts all former names, also those from before the session.
- **Decision.** It stays as a cost of that fix, which [upgrading](../docs/operate/upgrading.md#going-back) states. Ordering the two would take a sequence per
  former name. That was not tried, and no test covers this case.
