# A cut between two stages needed two spares

- **Found by** the independent check of clients' records.
- **Showed as** no commit in 75 s with one spare, and none for 43.8 s with two.
- **Cause:** only a holder that reached both adjacent stages could vote, so two spares copied in series.
- **Fix:** a holder that is cut off takes the uncommitted step's inputs from another holder's step record. Since its steps are then not stuck, a stage with only one connected holder gets a learner for that reason. The first stage still computes the total itself: without that rule, the simulator commits a wrong step. Exchanging holders between the stages cannot work, since a copy needs the cut links too. A sharded step's record has no inputs, so there the stage takes a surplus holder of another stage, which copies from the former spare.
- **Test:** `test_cut_stage_boundary`, `test_cut_stage_boundary_with_shards`, `test_relayed_inputs_do_not_confirm_a_wrong_reduction`.
- **Cost:** while the cut lasts, the second vote follows the first, so steps take longer.
- **Open:** with shards, two holders a stage and one spare, only the spare crosses the cut, so its stage has one holder with inputs. No placement changes that. The holders would have to relay each shard's streams, which needs a new message.
- **Expected to fail:** `test_cut_stage_boundary_with_shards_and_one_spare`.
