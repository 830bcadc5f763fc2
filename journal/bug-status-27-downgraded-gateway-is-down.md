# STATUS-27: a gateway that went back to 0.1.0 was listed as down

- **Found by** an independent test of the fix of HANG-82, run by a model.
- **How it showed.** `gateway list` said "down 0.2.0" while it served, and since that fix `credential retire` refused.
- **Cause.** A lease counted as a sign of life only if the leader had never had a report under that name.
- **Fix.** It counts whenever the last report has expired.
- **Test.** `test_gateway_that_returned_to_the_previous_release_is_up`.
- **Cost.** None.
