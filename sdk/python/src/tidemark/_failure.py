"""The base of all exceptions."""


class TidemarkError(Exception):
    """A call failed. The module `errors` has a subclass for each reason."""

    reason = "unknown"

    token: str | None = None
    """The token of the call, if it had one.

    After UnavailableError or OverloadedError the call may or may not have taken
    effect. Repeat it with this token to find out.
    """

    repeated = False
    """Whether a refusal came after earlier tries, which may have taken effect."""


class ConfigurationError(TidemarkError):
    """The client is set up wrongly, as with an untrusted certificate. Trying again will not help."""

    reason = "misconfigured"


def error_for(reason: str, message: str) -> TidemarkError:
    """Returns an exception of the reason's class, or of the base class if a newer node made it up."""
    for subclass in TidemarkError.__subclasses__():
        if subclass.reason == reason:
            return subclass(message)
    error = TidemarkError(message)
    error.reason = reason
    return error
