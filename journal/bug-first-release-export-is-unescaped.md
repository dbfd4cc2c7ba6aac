# A load changed text in a CSV export of 0.1.0

**Found by** a model tester of upgrades.

**How it showed.** A value in the form of the later formula escape lost its apostrophe and its suffix.

**Cause.** A manifest without `exact_text` was read as if it had `false`, although 0.1.0 had no default escape.

**Fix.** The load of a directory passes the option `export_version`. For 1, it removes no default escape, and with `escape_formulas` only the
apostrophe. For every version, quotes enclose fields.

**Failed attempt.** Passing `exact_text` and `quoting` changed the digest, so a model tester's resend across the upgrade got `write_id_reused`. The
digest omits `export_version` (`the_load_of_an_export_has_the_digest_that_earlier_releases_gave_it`).

**Cost.** None.

**Test.** `a_csv_export_of_release_1_loads_unchanged`.
