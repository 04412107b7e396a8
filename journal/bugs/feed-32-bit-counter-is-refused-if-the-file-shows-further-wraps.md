# A fast 32-bit counter was read as a slower one

- **Found by** the independent tests of clients and input files.
- **Showed as** the title says, with the input of the test below.
- **Cause:** Values modulo 2^32 hide whole wraps.
- **Fix:** Partial. A 64-bit counter, a packet counter or late polls show the wraps, and the counter is refused, or omitted by a running feed. Without them no fix exists: `test_link_of_11_mbps_has_the_file_of_one_of_125_mbps` writes equal bytes for both rates.
- **Test:** `test_32_bit_counter_is_refused_if_the_file_shows_further_wraps`.
- **Expected to fail:** `test_fast_32_bit_counter_gives_its_true_rate`.
