# A light client's small writes were refused for others' overload

**Found by** the benchmark of overload, in which about 0.6% of them were refused. The causes were found on virtual time.

**How it showed.** Beside 10,000 writes a second, a client with 20 a second lost a few in the first half second of the overload, or after a
takeover: on 4 of 20 seeds beside 12 heavy clients, on 18 beside 60, and on 5 with a server of its own (10 with a takeover).

**Causes.** A new committer grants each sender an equal share of what it knows, so the first credits add up to over twice its capacity. It
then refused every sender, also one with a single write. And while the counts of a server are low, some heavy clients pass for light by
chance, and used up the reserve of the light ones.

**Fix.** A sender below its equal share has the same higher bound as a light client. A light client's write that finds the reserve used
waits for credit, up to twice that credit.

**Cost.** If many clients of one rate overload a server, those that pass for light can wait for two more queue times. Until each heavy
client has sent a few writes, none can be told from a light one.

**Tests.** `light_clients.rs`.
