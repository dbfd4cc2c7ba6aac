# A denied replica failed the reads of a healthy server

**Found by** a model tester of load and faults.

**How it showed.** While the store denied the replicas of a busy branch, every read through a healthy server got `store_denied`.

**Cause.** A sender probed a replica only while a read was pending, so a quick error left it healthy. The sender then returned the replica's error.

**Fix.** After a denial, a sender that can get the head probes the replica, which is then replaced like one without a route. A read that all its
replicas have failed with a denial runs on the sender. A denial also counts as an answer of the store while a loss is confirmed.

**Cost.** If the store denies an object to all servers, each sender loads the branch before it reports that.

**Test.** `a_healthy_server_answers_reads_while_the_store_denies_the_replicas`.
