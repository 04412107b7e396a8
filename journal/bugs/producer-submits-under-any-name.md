# A producer's certificate could submit under any name

- **Found by** reading the manual.
- **Showed as** one feed's sequence number and cursor replaced by another certificate, so that the feed would skip rows.
- **Cause:** nothing linked a producer name to a certificate.
- **Fix:** a name belongs to the first certificate with the role `producer` that submits under it, until that is revoked or removed. The owner is stored with the cursor, so it costs no operation.
- **Rejected:** requiring the certificate's own name, since a feed is named after its source. An operator owns nothing, so a feed that was tried with its certificate continues with a producer's.
- **Test:** `test_producer_name_belongs_to_its_first_certificate`.
- **Cost:** a standby feed needs the same certificate, or a copy.
