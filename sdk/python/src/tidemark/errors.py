# Code generated from api/ by `make generate`. DO NOT EDIT.
"""An exception for each reason that a node or an agent gives. docs/how-to/api.md explains them."""

from ._failure import TidemarkError


class AlreadyExistsError(TidemarkError):
    reason = "already_exists"


class ChainTooDeepError(TidemarkError):
    reason = "chain_too_deep"


class CursorExpiredError(TidemarkError):
    reason = "cursor_expired"


class DoesNotFitError(TidemarkError):
    reason = "does_not_fit"


class GrantLapsedError(TidemarkError):
    reason = "grant_lapsed"


class HolderAliveError(TidemarkError):
    reason = "holder_alive"


class HolderFencedError(TidemarkError):
    reason = "holder_fenced"


class HostCordonedError(TidemarkError):
    reason = "host_cordoned"


class InvalidArgumentError(TidemarkError):
    reason = "invalid_argument"


class LayerCondemnedError(TidemarkError):
    reason = "layer_condemned"


class LayerNotSealedError(TidemarkError):
    reason = "layer_not_sealed"


class NameMovedError(TidemarkError):
    reason = "name_moved"


class NotFoundError(TidemarkError):
    reason = "not_found"


class NotGrantedError(TidemarkError):
    reason = "not_granted"


class OverloadedError(TidemarkError):
    reason = "overloaded"


class PermissionDeniedError(TidemarkError):
    reason = "permission_denied"


class QuotaExceededError(TidemarkError):
    reason = "quota_exceeded"


class SandboxEmptyError(TidemarkError):
    reason = "sandbox_empty"


class SandboxHeadError(TidemarkError):
    reason = "sandbox_head"


class SandboxMovedError(TidemarkError):
    reason = "sandbox_moved"


class SandboxTakenError(TidemarkError):
    reason = "sandbox_taken"


class SnapshotDeletedError(TidemarkError):
    reason = "snapshot_deleted"


class SnapshotNamedError(TidemarkError):
    reason = "snapshot_named"


class SnapshotUndeletedError(TidemarkError):
    reason = "snapshot_undeleted"


class TokenExpiredError(TidemarkError):
    reason = "token_expired"


class TokenMismatchError(TidemarkError):
    reason = "token_mismatch"


class UnauthenticatedError(TidemarkError):
    reason = "unauthenticated"


class UnavailableError(TidemarkError):
    reason = "unavailable"


class UnsavedWritesError(TidemarkError):
    reason = "unsaved_writes"


class VolumeInUseError(TidemarkError):
    reason = "volume_in_use"


class WrongKeyError(TidemarkError):
    reason = "wrong_key"
