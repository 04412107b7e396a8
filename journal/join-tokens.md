# Join tokens

## Problem

240 workers needed 240 hand-copied keys, and three more copies each for a renewal. Something online must therefore sign certificates, but
the authority's key goes on no node, and released authorities have a path length of 0.

## Who signs

| Option | Verdict |
|---|---|
| The authority's key on each coordinator | A coordinator could certify operators and coordinators, so revoking it would mean nothing |
| A second root for joined workers | Every node of a released fleet needs a new `authority.crt`, and a renewal replaces two roots |
| An ordinary intermediate | Released authorities forbid it, so each fleet would need a renewal first. Three checks compare a certificate's issuer with the trusted names |
| **A self-issued intermediate with name constraints** | RFC 5280 does not count it for the path length. Its certificates name the trusted issuer, so those checks and all workers' files stay |

The constraint covers a prefix of the subject, so `OU=worker, OU=operator` satisfies it. The role was read from the last attribute, and now is from the first.

## What a token is

A secret with a digest in the store would need a listener without client certificates, a table, an expiry job and its own revocation.
**A token is a client certificate with its key** instead, of about 3 kB. TLS checks its expiry, `revoke` and `renew` apply to it, and no port
accepts a peer without a certificate. It cannot be limited to one use, which one manifest for every cabinet rules out anyway.

## One key for each name

The leader stores each joined name's key id, and revokes the previous one in the same transaction. A serial number is now a digest of the key, so the id
survives a renewal, and a repeated request stores nothing. Without the revocation, a certificate that was taken while a worker was offline could displace it later.

I first refused a worker's own certificate if the store had another key. After a restore, that would have left a live worker unable to renew.

## Renewal

Certificates of hours would bound a theft. But a fleet that was off for longer could then never start: coordinators wait for the workers'
reports, and workers for a leader to sign. So certificates expire with the authority, like all others, and a worker asks the leader every 60 s.
Only the leader answers, since a coordinator that missed two steps of a renewal would make a worker drop the new authority.

The cost: [the renewal's design](certificate-renewal.md) rejected files that a leader sends, and joined workers now accept them. A thief who joins before
the renewal keeps a worker's role until that name is revoked.

## A cordon

Exiting at a cordon, as at SIGTERM, would make the kubelet restart the worker, which ends its drain. So a worker's own drain now has reasons, and
ends in the same process once it has none left.
