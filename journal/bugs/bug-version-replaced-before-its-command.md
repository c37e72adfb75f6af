# A version was replaced before its command had run

**Found by** a model testing the store.

**How it showed.** While one bundle's command ran, three versions of another were installed. Its command ran only for the last.

**Cause.** Only a running command held its bundle's name.

**Fix.** A command that awaits its first turn holds it too, for at most the same ten minutes.

**Test.** `RunnerTest.AVersionWhoseCommandWaitsForAnotherBundlesIsNotReplacedMeanwhile`.

**Cost.** An update or repair may wait for another bundle's command.
