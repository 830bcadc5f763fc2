# DATA-81: a gateway that went back to 0.1.0 served another volume at a renamed one's address

- **Found by** an independent test of upgrades, run by a model.
- **How it showed.** After a rename and a reuse of the old name, a running QEMU read and overwrote another guest's volume.
- **Cause.** A rename takes an export session as proof of a current gateway, but the session outlasts the return to 0.1.0,
  which derives each address from the present name.
- **Fix.** The monitors refuse such a gateway the attach or join of a volume whose name is a former name of another volume that has a session there.
- **Cost.** After finalization, each attach by a program of 0.1.0 scans the catalog. The renamed volume's guest has no disk after that
  gateway's restart, until it is upgraded; requests at a reused address wait. Detaching the renamed volume ends the protection.
- **Test.** `test_previous_gateway_serves_no_other_volume_at_a_renamed_ones_address` and `test_address_from_after_going_back_reaches_no_other_volume`.
