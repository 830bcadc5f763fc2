# SEC-33: `gateway revoke` succeeded for a silent gateway of the role `client`

- **Found by** an independent test of the journal's caveats, run by a model.
- **Cause.** A new leader took a gateway that had not reported for a restricted one.
- **Fix.** It then looks at the gateway's volumes: only the role `gateway` gets a grant. Without a volume the role is unknown, and the command revokes, fails and says so, unless `--except` admits a new credential.
- **Test.** `test_gateway_revocation.py`.
