# Flower rounds on a real SuperLink

## Problem

The integration had only run in Flower's simulation, whose tests closed a round after every reply. Trials found three faults:

- At a selection rate of 1.3%, every node trained, and then failed with `NotSelectedError`.
- With 150 s of training and 60 s rounds, every node got `RoundClosedError`.
- One node that trained for 70 s held a 10 s round for 76 s, since Flower waits for every reply for up to an hour.

A schema with noise also clipped the whole model to `clip_norm`, and one with metrics failed every node.

## Training longer than a round

| Option | Result |
|---|---|
| Raise an error | Long rounds would be the only remedy. Not built. |
| Assign the model to a later round | A round without a model pauses the task, so each round in between needs one too. Each is then aborted, and alerts fire. Not built. |
| Send the messages first, and assign the model later | **Chosen.** The open round waits for its model and its cohort is already known. No round is aborted, and there is no limit of seven rounds. |

The cost is that a missing trainer key shows only after the first training. With short training the server still assigns first.

Nodes read the schedule instead of calling `check_in`. That call picks its own round and needs the round's model, while here the server
names the round, and the model may not be assigned yet.

## The deadline

| Option | Result |
|---|---|
| Compute Flower's `timeout` from the round's remaining time | An outage postpones the deadline, and `Strategy.start` takes one timeout for all rounds. Not built. |
| Push the messages, wait for the result, and pull the replies that have arrived | **Chosen.** Replies hold only public metrics, so nothing depends on them. Both APIs share the code. |

`OnesumStrategy.configure_train` therefore returns no message. Evaluation stays Flower's, with a default timeout of one round's time.

## Noise

An update is the change of the floats whenever the schema has a `clip_norm`, not only with noise: scaling a whole model to a norm is never useful.
Schemas of 0.2.0 have none, and keep their meaning.

`encode` turns NaN into the zero update, but a Flower app can also raise, omit a metric or return another shape, depending on its data. Each of those
now gives the zero update too. So does a result that an earlier round had. The train reply is empty, since even its record names could depend on the data.

## The test

Three SuperNodes (a member, a straggler and an unselected node) and 999 plain devices of weight 0 fill a round, with noise small enough that the one
member's change shows. Rounds last an hour and the test closes them, so a server that waited for the straggler would never finish.
Both APIs took 103 s together on two cores of a host with a load of 160 on 32 cores. Flower starts a Python process for every message.
