# A curly apostrophe put a laptop at another site

- **Found by** a model testing the clients.
- **How it showed.** `fleet --site "St John's North"` gave a go without an unready laptop whose label had a curly apostrophe or an en dash.
- **Cause.** Only ASCII punctuation was left out of a site's key.
- **Fix.** So is all that Unicode calls punctuation, a gap or a format character, with three letters that are typed as apostrophes, and the minus sign.
- **Test.** `PunctuationOfAnyScriptDoesNotMatterInASitesName` in `tests/verdict/machines_test.cpp`.
- **Cost.** None.
