import type { Reason } from "./messages.js";

/** A call was refused, or got no answer in time. */
export class TidemarkError extends Error {
  override name = "TidemarkError";

  /**
   * The token of the call, if it had one. After "unavailable" or "overloaded" the call
   * may or may not have taken effect. Repeat it with this token to find out.
   */
  token?: string;

  /** Whether a refusal came after earlier tries, which may have taken effect. */
  repeated = false;

  constructor(
    /** A newer node may give a reason that this version does not know. */
    readonly reason: Reason | (string & {}),
    message: string,
    options?: ErrorOptions,
  ) {
    super(message, options);
  }
}

/** The client is set up wrongly, as with an untrusted certificate. Trying again will not help. */
export class ConfigurationError extends TidemarkError {
  override name = "ConfigurationError";

  constructor(message: string, options?: ErrorOptions) {
    super("misconfigured", message, options);
  }
}

/** Tells whether an error is a TidemarkError with one of the given reasons. */
export function hasReason(error: unknown, ...reasons: Reason[]): error is TidemarkError {
  return error instanceof TidemarkError && reasons.some((reason) => reason === error.reason);
}
