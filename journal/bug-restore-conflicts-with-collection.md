# The restore of a tagged version failed beside `gc`

- **Found by:** the simulator, in 1 of 12,000 seeds.
- **Symptom:** A restore that took 0.3 s failed with `conflict`: "garbage collection fenced off the files of this write".
- **Cause:** A restore pins its version only if the bounds have passed it. A collector raised them between that check and the commit. A tag still retained the version, or else it had expired.
- **Fix:** That refusal asks for a new plan. The restore prepares once more, which pins the version or answers `version_expired`. An adopting merge plans again too.
- **Test:** `restore_beside_a_collection_fails_only_if_its_version_expires`.
- **Cost:** none.
