# A stick that is safe to trust and to lose

## The problem

`grep` found a patient's record in an export of 0.1.0. A mock stick that kept only its first 4 MB got "It is all on the disk".
One cut-short export made `import` refuse the sound ones beside it.

## Sealing

Each segment is sealed alone. Blocks of a fixed size would be simpler to seek in, but a bad block across a cut would cost two
segments. The index gives each segment's place anyway.

A key derived from the fleet's secret and the version would need no label, but could never be sealed to single machines. So
the content key is random, and the label has a list of recipients. That had a trap: exporting again is how a stick is mended,
and with a new key an interrupted second export would ruin a sound first one. It therefore keeps the key that it finds. The
nonces repeat, but only over the same signed bytes.

The label has a plain checksum, because a failed tag cannot tell a flipped bit from another fleet's secret, and the first
should be written over while the second must not.

The folder keeps its documented name, `NAME-vNUMBER.kestrel`. Scripts and couriers use it to import one bundle or to erase an
old one. It does show the bundle's name, so import ignores it and it may be changed.

## What sealing broke

An older export was documented as a seed, which worked only because its parts were the plain stream. Importing such a seed at
the peer's start would have installed an old version and delayed the start by minutes. Wrapping the file system to show plain
parts was begun and dropped, since reuse reads through one function. That function is now a field of `LocalCopy`.

## Reading back

All bundles are written before any is read back, because a counterfeit stick writes its last bytes over its first. The check
is the reader that `import` uses, told to go past the cache, and the label is written only after it.

One run each of a 1.26 GB file, on a virtual ext4 disk of a shared machine at a load of about 28: export took 1.3 s with 0.1.0,
and 5.0 s sealed and read back. Import took 6.6 s from format 1 and 8.5 s from format 2. Reading back is on one thread, which
is still faster than most sticks. It was not measured on a real one.

## Exports of 0.1.0 are never changed

Export used to seal them in place. That deleted a user's file named `data0123`, gave 0, and left all 100,000 records readable in
the image of an exFAT stick. Writing over the files first was no cure, since flash puts each write in a new block. So the
sealing is gone, with its spare folder, its marks and its search for stray copies. Export names a label of format 1, and says to
wipe the stick. A folder without a label may be either kind, so it is named without failing the command.
