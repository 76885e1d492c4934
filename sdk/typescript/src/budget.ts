const mostCredit = 12;
const earnedEachSecond = 2;
// An answered retry pays for more than itself, so a backlog drains ever faster while the cluster has room.
const earnedByRetry = 2;
const earnedByCall = 0.1;

/**
 * Limits the retries of all of a client's calls. The Go and Python SDKs have the same numbers.
 * If each call paced only its own retries, their sum would grow with the backlog.
 */
export class RetryBudget {
  #credit = mostCredit;
  #updated = performance.now();

  noteAnswer(wasRetry: boolean): void {
    this.#credit += wasRetry ? earnedByRetry : earnedByCall;
  }

  /** Pays for one retry, if the budget allows it. */
  take(): boolean {
    const now = performance.now();
    this.#credit = Math.min(this.#credit + ((now - this.#updated) / 1000) * earnedEachSecond, mostCredit);
    this.#updated = now;
    if (this.#credit < 1) return false;
    this.#credit--;
    return true;
  }
}
