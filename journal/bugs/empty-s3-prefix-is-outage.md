# An emptied S3 prefix counted as an outage

- **Found by** an independent test of the clients.
- **Showed as** no paced batch, and a refusal of the next object with a fed name.
- **Cause:** the listing raised for a prefix without objects, and retried without ending its scan.
- **Fix:** once the schema exists, such a prefix in an existing bucket is an empty directory. A failed listing ends its scan as incomplete, so pacing continues.
- **Test:** `test_prefix_whose_objects_were_deleted_is_an_empty_directory` in `tests/feed/test_s3.py`.
- **Cost:** one more request for each empty listing.
