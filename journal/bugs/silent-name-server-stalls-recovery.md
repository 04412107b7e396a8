# A silent name server delayed every new connection

- **Found by:** the independent test that records clients' requests.
- **Symptom:** In a fleet of DNS names whose first name server was silent, a worker's crash stalled a small job for 11 to 20 s, and the leader could
  lose its term. With a copy of 13 s, that can exceed the promised 30 s. Drains stalled for at most 0.4 s in four runs.
- **Cause:** The resolver waits 5 s for a silent server in every lookup. Each dial looked its name up, in a small pool of threads. So did each new
  connection to etcd once aiohttp's cache of 10 s had expired, and such requests timed out.
- **Fix:** `NameCache` runs each name's lookup in its own thread, from the time at which a node learns the address. A dial still looks the name up,
  but takes the last result after 0.25 s, or after a temporary failure. The probe for a moved node always waits for a new result. One run each:

  | Cache for | Stall after the crash |
  |---|---|
  | Nothing | 16.3 s and 17.0 s |
  | The transport | 14.8 s |
  | The transport and etcd | 6.8 s |

- **Remains:** A spare learns its peers' names only with its stage, so it waits for one lookup. Each new HTTPS connection of a client waits for one too.
- **Test:** `tests/transport/test_name_lookups.py`.
- **Cost:** A worker also looks up peers that it never dials. If lookups take over 0.25 s, the first dial after a changed record goes to the old address.
