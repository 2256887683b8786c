# A Python client without the servers

## Problem

`pip install` of the client took 11 minutes on three cores. The native module linked `onesum-cluster`, and with it every server, for `LocalCluster` and `Enroller`, and the wheel held both executables.

| Option | Result |
|---|---|
| A Cargo feature | Two wheels with one name, and `LocalCluster` depends on how the package was built. |
| A second native module | It links the servers a third time, and needs its own runtime and fork handling. |
| `LocalCluster` starts each node from Python | It repeats the reservation of ports, the parent-death signals and the wait for readiness. |
| **A hidden command, `onesum local-cluster`, behind a socket** | It takes the arguments of `init`, so the binding's copy of those rules is gone. The end of its input stops the nodes. |

The executables are now the package `onesum-server`. No extra of `onesum` names it, since neither package is in a registry, where a stranger could take the name.

`Enroller` still signs in the calling process, because an app's backend calls it for each device. It runs `onesum enroll --check` once, for the checks that read a deployment's other files.
