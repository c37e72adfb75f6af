# A short id reached nobody, and an id beat a later setting by name

**Found by** a model testing `kestrel set`. The view said `applied`, and gave a go.

**Cause.** The warning took six digits for an id, and the machine sixteen. The machine ranked ids above names, whatever their order.

**Fix.** `set` signs the whole id, or warns. Of a machine's name and ids, the last entry wins, also if it clears. Taking six digits on the machine would have been shorter,
but a name of six digits would then hit other machines by chance.

**Test.** `test_reach_of_settings.py::test_the_last_setting_wins_whether_it_gives_a_name_or_an_id`. No cost was seen.
