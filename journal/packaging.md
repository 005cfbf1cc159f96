# Installing anywhere

## The wheel

The wheel linked to Debian's libraries and needed Debian's etcd, so it ran only where the build packages were installed.

| option | why not |
|---|---|
| Static linking | Debian ships fmt and others only as shared libraries, so the build would have to download and compile them |
| Copy the libraries beside the extension | Under their own names, they would be shared with whatever else loads `libssl.so.3`, such as conda's Python |
| auditwheel | Chosen: it gives each library a unique name |

The notices are generated from the Debian packages that own the bundled files, so a new dependency cannot be missed.

The etcd on `PATH` is preferred to the bundled one. A cluster that was created with a newer etcd could not be opened by 3.4.

A first version ran Debian's pip 23.0 with `--python` for a newer interpreter; it fails on 3.13. The tools are now installed
in a venv of the target interpreter.

## conda

CMake derives package prefixes from `PATH`, so it took fmt from conda and spdlog from Debian. Preferring conda cannot work,
as an environment has only some of the libraries. Every prefix with a `conda-meta` directory is now ignored, except to find
Python. conda's compiler has a sysroot without Debian's headers, so it is ignored too.

## A LocalCluster's owner

| option | why not |
|---|---|
| `PR_SET_PDEATHSIG` | The nodes' parent is `cluster up`, which exits; and nothing would delete the data |
| The end of a pipe | Forked DataLoader workers keep it open |
| A POSIX lock | Released when the owner closes any descriptor of the file, as a copy of the directory does |
| A watchdog in Python | `killall python` ends it with the owner |
| A watchdog forked by `cluster up` | Chosen |

It exists before the first node does, and waits for `cluster up` as well, so a kill during the start leaves nothing. It polls
an open `/proc/PID/stat`, which a reused pid cannot satisfy and which needs no `pidfd_open`.

## Source installs

A source install linked to the system's Protocol Buffers and OpenSSL, and crashed with SIGSEGV once TensorFlow 2.22 was loaded with `RTLD_GLOBAL`.

| option | why not |
|---|---|
| Import the extension with `RTLD_DEEPBIND` | It would also bypass a preloaded allocator, which libstdc++ still uses (by reasoning) |
| Symbol versions | An unversioned definition in the global scope still matches (by reasoning) |
| A build backend that bundles and renames, as for the wheel | Chosen. `./run wheel` is now the same path, with etcd and the notices added |

zlib stays the system's, as manylinux prescribes.
