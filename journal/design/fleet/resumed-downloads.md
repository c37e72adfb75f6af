# A resumed download: the server remembers what it began with

**The problem.** `curl -C -` and `wget -c` ask for the rest of a file, and name no version. Map viewers also send ranges that name none, and must go on working.

**The rule.** A range that runs from the middle of a file to its end, and names no version, is a resume. It is served only if that reader's download began with
the same content. If nothing is remembered, an open range is served only from a bundle's first version. Any other range is a viewer's, and its reply carries the tag.

| Option | Why not, or what it costs |
|---|---|
| Redirect to an address that names the version | curl resumes from the address that it was given |
| Send the whole file with 200 | wget skips what it has, and so mixes the versions too |
| Refuse with 416 | Both take that for a finished download |
| Refuse every bare resume after any update | No download of a second version could be resumed, and no video could seek |
| **Remember by address, program and path, and refuse with 412** | A restart or a new address costs the part that was downloaded |

A look at a file's first bytes begins no download that an open range could resume. A reader of pieces that has had the file's end is a viewer, and may ask for it again.

Content is told by the hashes of the file's own bytes, so an update of another file does not stop a resume.

**What it cannot tell.** A tool that fetches closed ranges from the middle, names no version and ignores the tag looks like a viewer. It is refused only at the range that ends the file.
Two readers with one address and one program count as one. A reader that has downloaded other content, finished or not, is refused a resume and told to delete its part. Its next download can be resumed.
If it keeps the old part, fetches the new file elsewhere after that refusal or after the peer's restart, and then resumes the old part, it still gets a mix. Its requests are just those of one that resumes the new download.
