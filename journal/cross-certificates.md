# The order of cross certificates

A device may know only the root of its trust file, from any time, so a server's chain must lead to every earlier root. Release 0.5 sent one certificate from each earlier root for the current key. A second rotation then [cut off the load balancers](bugs/second-tls-rotation-cuts-off-balancer.md) and [the JVM](bugs/second-tls-rotation-locks-out-kotlin.md).

## What the verifiers do

| Verifier | Search | Limit |
|---|---|---|
| webpki, in every node and Rust client | Depth first, in the order sent | 6 intermediates, and 100 signature checks |
| OpenSSL | Takes the first issuer that fits | nginx: 1 intermediate by default |
| JDK | Validates the chain as sent, up to a trusted key | 10 certificates |

All roots have one name, because those of 0.4.0 have a path length of 0, under which only a self-issued certificate is valid. So no verifier can choose by name.

## Options

| Chain | Result |
|---|---|
| Siblings | Only webpki reaches every root. OpenSSL reached 1 of 3. |
| One path, in which each root certifies its successor | Every verifier follows it. By webpki's limit, Rust clients with the first trust file would fail from the seventh rotation, or the sixth at a joined node. That would break apps that worked before. It was not built. |
| A path, and then shortcuts from the old roots to the current key | By its source, webpki tries every order of the path's certificates before a shortcut, and runs out of signature checks. It was not built. |
| Refuse a sixth rotation | It would prevent the replacement of a stolen key. |
| **A path of five, whose last key every older root certifies** | The search stays linear. webpki accepted each of 12 roots, OpenSSL the last 5 predecessors, and the JVM the first root after 7 rotations, once `RevocationChecker` tried each last certificate. |

The order is a matter of security: if a later root certified an earlier one, the earlier one's stolen key would be valid for a device that trusts only the later one. The roots' files have no date, so each root is ranked by how many of the others its stored chain names.

## Repeated first steps

The first step [always replaces the key](bugs/rotation-keeps-stolen-tls-key.md), so each repetition would use up the path. But only `--retire` puts a root in the trust file, and every bundle starts with the oldest valid root. A root that is replaced before its rotation is retired is therefore left out of later chains, and only its certificate is kept, for the revocation. A join token has only its own root, so a deployment with tokens keeps every root on the path.

## A wrong guess

One path was expected to suffice for both balancers. nginx still answered 502, because of its default `proxy_ssl_verify_depth`.
