"""Which message types each certificate role may send."""

from livestage.protocol import messages, replication, trace, validation
from livestage.protocol.messages import Message
from livestage.transport.frames import list_message_types
from livestage.transport.identity import CertificateRole

_COORDINATOR_ONLY_TYPES = frozenset(
    message_type
    for message_type in list_message_types()
    if message_type in (messages.View, messages.CommitResponse, messages.BatchResponse)
    or message_type.__module__ == replication.__name__
)

PERMITTED_TYPES: dict[CertificateRole, frozenset[type[Message]]] = {
    CertificateRole.COORDINATOR: _COORDINATOR_ONLY_TYPES | {messages.ReadRequest, messages.ReadResponse},
    CertificateRole.WORKER: (frozenset(list_message_types()) - _COORDINATOR_ONLY_TYPES)
    | {replication.TermConfirmed},
    CertificateRole.OPERATOR: frozenset(
        {
            messages.PinRequest,
            messages.PinResponse,
            messages.PinRelease,
            messages.RecordOffer,
            messages.ReadRequest,
            messages.ReadResponse,
            trace.TraceRequest,
            validation.ValidationRequest,
        }
    ),
}
"""A role that is not a key cannot connect."""
