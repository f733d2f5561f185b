"""The reasons for which the catalog refuses an operation."""


class CatalogError(Exception):
    """An operation that the catalog refused."""


class NotFoundError(CatalogError):
    """The grid, case or result does not exist."""


class NoResultError(NotFoundError):
    """The grid or the case exists, but has published no result."""


class GridDeletedError(NotFoundError):
    """The grid that the operation began with has been deleted. Its name may belong to another grid by now."""


class ConflictError(CatalogError):
    """The submission contradicts one that was accepted earlier."""


class ExpiredError(CatalogError):
    """The file is past its retention period."""


class QueueFullError(CatalogError):
    """The grid has too many pending study cases."""


class MetadataBehindError(CatalogError):
    """etcd lacks a publication or a deletion that the storage nodes have recorded."""


class DamagedRecordError(MetadataBehindError):
    """etcd holds a grid record that cannot be decoded."""


class LeadershipLostError(CatalogError):
    """The writer no longer leads the grid."""


class ClaimLostError(CatalogError):
    """The writer no longer holds the study's claim."""


class CaseEndedError(CatalogError):
    """The case already has a final status."""
