# A retried open was promised a place that it had lost

- **Bugs:** retried-open-promised
- **Status:** fixed
- **Tests:** `TestSandboxes` in `test`
- **Cost:** None.

## How it showed

An open's reply was lost, and another host took the sandbox over. The retry was answered as not provisional, so both agents reported the place as promised, and `--durable` succeeded on both.

## The fix

Such an answer is provisional, and `ConfirmSandbox` then refuses it.
