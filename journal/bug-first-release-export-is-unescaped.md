# A load changed text in a CSV export of 0.1.0

**Found by** a model tester of upgrades.

**How it showed.** A value in the form of the later formula escape lost its apostrophe and its suffix.

**Cause.** A manifest without `exact_text` was read as if it had `false`, although 0.1.0 had no default escape.

**Fix.** It is read as `true`. Together with `escape_formulas`, that option now removes only the apostrophe, which is the escape of 0.1.0.

**Cost.** None.

**Test.** `a_csv_export_of_release_1_loads_unchanged`.
