# A pause, a late feed and non-finite steps raised no alert

- **Found by** the review of the promises at 5548648.
- **Showed as** no alert for a forgotten pause, although the manual says that alerts report the same conditions as `status`. A feed of one batch in five minutes
  could lose every update without `LivestageNonFiniteSteps`, which needed over three in 15 minutes. Only `LivestageUnhealthy` fired, after 30 minutes.
- **Cause:** no rule used the conditions `paused` and `non_finite_step`, or the notice of `feed_idle`. The test exempted the two notices, and raised the counter of non-finite steps each minute.
- **Fix:** `LivestagePaused` fires after 15 minutes, and `LivestageFeedLate` after 5. `LivestageNonFiniteSteps` fires for the condition, and for any increase of the counter.
  `LivestageCorruption` stays: it reports an incident, and the manual now says so.
- **Test:** `test_each_lasting_condition_fires_an_alert_of_its_severity`, without the exemptions and the increase, and `test_one_non_finite_step_between_scrapes_fires_an_alert_for_15_minutes`. Both fail with the earlier rules.
- **Cost:** each skipped update is a warning for 15 minutes. A feed with irregular gaps can raise notices.
