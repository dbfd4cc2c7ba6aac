# What the pin of a fork or merge keeps

## Problem

A pin stayed while its holder reached any file of the pinned version. Some file, such as the schema or an unchanged table, is in every
version. So one fork that merged `main` after each of 10 compactions kept all 10 versions: 11 copies of the database.

## Options

| Option | Verdict |
|---|---|
| Release a pin if a later pin of the same holder has the reached files too | Unsafe. One collector decides to release the later pin and pauses. The holder restores an old version, and a second collector releases the earlier pin because of the later one. The model finds this in 12 steps |
| Replace each such pin by the list of the reached files | Safe, and the plan of [fork-points.md](fork-points.md). Not built in this form, for two reasons. A fork that merges an uncompacted `main` 1,000 times would store 1,000 lists of all its fragments, each 500 KB at the full size by arithmetic. And a diff finds the changed rows through the version that a fork has adopted, so it would fall back to a scan |
| One list for all pins of a holder | Not built. It has the earliest commit and the latest version, so the lists of two deleted branches would keep each other for ever |
| **Each run depends on the pin of the commit that took it; a pin that is needed only for lineage keeps a list** | Chosen |

## Design

A fork or an adopting merge stamps the runs that it takes with its own version. That stamp identifies the pin, so nothing new is stored,
and it works for pins of earlier releases. A merge that copies rows stamps no foreign run, and its pin goes once it is no merge base. A restore
also stamps runs, but takes them from its own branch, so they count against all earlier pins.

An adopting merge replaces every tree but the lineage. So the fork's first pin is still needed for a few small files, and is *narrowed* to those.
They count as files that the source reaches, since they may belong to the source's own source. `model_check/pin_chains.rs` has three branches, two
collectors and 480,000 states, and fails without each of four rules.

A pin also keeps the checkpoint before its position. After a compaction that checkpoint still had the replaced runs, so one pin kept two copies.
A compaction now ends with a checkpoint.

## Measurements

A database of 105 MB. Each of 10 days changes 1,200 rows and one row of every table, compacts `main`, and collects with a retention of 1 s.

| Forks | Copies before | After |
|---|--:|--:|
| One, which merges `main` daily | 11 | 1.01 |
| Two more each day, all of which merge `main` daily | Not measured | 1.05 |
| Two more each day, none of which merges | Not measured | 11.03 |

## What remains

Forks that never merge do use the tables of their day, so no rule for pins helps in the last row. Compaction must leave more files alone.
Keeping the fragments that no newer run overlaps would not be enough there: changes to 0.1% of the rows, if scattered, overlap every
fragment. A scheduled compaction should rewrite a bottom fragment only once enough of it has changed.
