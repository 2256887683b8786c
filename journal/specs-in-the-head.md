# A task's specs are part of its head

## Problem

A round's `max_clients` decides which batches of its log are void. A view took that limit from the specs that its runtime was built with, and another job restarted the runtime once the first task's view had loaded a later record. Three tests on real processes won that race, and each aborted a round with 1,000 receipts or more. Commands never saw the first task's reshapes at all.

## Options

None of the rejected ones was built, so they have no numbers.

| Option | Result |
|---|---|
| A view waits until the node has loaded the catalogue of its head | The first task's view is what loads the catalogue, so it would wait for itself |
| The reconciler requires the catalogue's version | The wrong log still signs receipts and stores watermarks |
| Each batch records its `max_clients` | It changes a format, and helps no other user of the spec |
| A view adopts new specs and goes on | Staging slots, pacing and the memory budget are sized when the runtime starts |
| **The task's record is in the head's snapshot and watch, and the view stops at a round whose spec it lacks** | Chosen |

## Why it holds

A node takes uploads for a round only after it has read that round's spec from the ledger. So the record precedes every batch of the round, in the one order that a snapshot and a watch show. The view's error carries the versions, so the next runtime does not depend on the first task's view.

A head has the later versions even before the restart. Check-ins and the checks of a trainer's plan therefore use them at once.

## What was left out

A Clippy rule against `Task::parameters` would need an exception at most of its uses, which already have a round's task or want the keys. Its uses in the services and the client were read instead.
