# `verify` did not name withdrawn files once their name was published again

- **Found by** a model testing the clients.
- **How it showed.** An edited file of a withdrawn version prevented a go, but `verify` said nothing of it.
- **Cause.** It looked for such files only if the newest version was a withdrawal.
- **Fix.** It names them, and says that they prevent a go, as `status` does. Its exit code is still about the newest version's copy.
- **Test.** `test_an_edited_file_prevents_a_go_after_its_name_is_published_again`.
- **Cost.** None known.
- **What failed.** At first it gave 1 too. The fault suite showed on seeds 122 and 350 that it then failed a copy which `status` rightly calls complete.
