# STATUS-43: a remote attach to a restricted gateway was logged twice

- **Cause.** The command is sent again once the leader has an admin's permit, and the leader logged each copy.
- **Fix.** The leader remembers the tokens of recent attaches and detaches, and logs only the first copy of each.
- **Test.** `test_remote_attach_to_a_restricted_gateway_is_logged_once`.
