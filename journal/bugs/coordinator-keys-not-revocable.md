# A coordinator's keys could not be revoked

- **Found by** the review of admitted limits.
- **Showed as** a refusal of `revoke` for a stopped coordinator. After its removal or a reissue, its two old etcd keys still gave access to the metadata store.
- **Cause:** etcd had no revocation list. It documents only the flags `--client-crl-file` and `--peer-crl-file`, and ignores flags beside a configuration file.
- **Fix:** `revoke` accepts a coordinator that is not live, if the others are a majority. A removal and a reissue write `etcd-revoked.crl`, and name it in `ClientTLSInfo.CRLFile` and `PeerTLSInfo.CRLFile`. `embed/config.go` of etcd 3.4.23 decodes the file into those fields, and does not overwrite them. `pkg/transport/listener_tls.go` reads the list at each handshake, compares only serial numbers, and refuses everyone if the file is missing. So the keys are added only with the first list, and no existing installation changes. A removal writes it last, since the member needs its keys until then.
- **Test:** `test_coordinator_key_can_be_revoked`, `test_etcd_refuses_the_old_keys_of_a_reissued_coordinator` and `test_add_remove_the_leader_and_move_while_training`.
- **Cost:** the operator copies the files and restarts each etcd member, which also closes open connections. The two keys are undocumented, so only the tests show that an etcd version honors them.
- **Open:** earlier releases recorded no serial numbers. If the certificates have left the fleet's directory, no list can name them, and the command asks for `renew`. See `test_etcd_keys_of_an_earlier_release_are_revoked[True]`.
