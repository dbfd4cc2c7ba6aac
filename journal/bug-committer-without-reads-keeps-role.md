# A committer that could not read kept its role

- **Found by:** a model tester of the core.
- **How it showed:** The store answered only the committer's gets with 503 or 403. Every write that needed a cold read failed, through healthy servers too, for as long as that lasted.
  A first replica that could not load an idle branch got the role again for each write.
- **Cause:** Its swaps succeeded, so the head advanced and no takeover rule applied. Only a failing checkpoint passed the role on.
- **Fix:** A load or an evaluation that fails with an error of the store, or has waited 7 s amid such errors, passes it on too, if a replica can read the head and the checkpoint. The process then refuses offers of the role and appointments as
  a successor for 30 s, and claims a vacant role after the others.
- **Failed attempt:** With offers alone, the role of real servers never moved under 503: each offer lost to the swap that published the refusal. After a lost offer, the committer now pauses its swaps for a second one.
- **Fault of the first fix:** A tester found that the role moved when an outage of the whole store ended: the replica's check passed while the committer's reads were in their backoff.
  That is open (`a_committer_keeps_its_role_when_an_outage_of_all_files_ends`). Letting the committer repeat the check, and keep its role if that passed, was undone: a tester failed every get but that check's, and the role
  never moved. With the excuse limited to 2 s, gets that hung still failed 17 of 36 writes, whereas the needless takeover fails none. Left to try: repeat the get that failed.
- **What remains:** After a denial, the requests that reveal the fault fail. With 503 they wait 7 s, and then go to the new committer. Both can recur every 30 s on a branch that becomes idle.
  An earlier verdict would also replace committers during a brownout of the whole store.
- **Cost:** If no server can read a table file, but all read the checkpoint, the role can move once to each of the first eight replicas in 30 s, and the branch then has no successor among them.
- **Tests:** `a_committer_that_alone_cannot_read_files_passes_its_role_on`, `a_first_replica_that_cannot_load_the_branch_leaves_the_role_to_another`,
  `a_committer_keeps_its_role_if_no_server_can_read_files`, `a_committer_keeps_its_role_when_an_outage_of_all_files_ends`.
