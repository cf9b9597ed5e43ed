package io.stillframe.range.peer;

import java.util.List;

/**
 * Messages from one node, with what the receiver should always know of their sender.
 *
 * @param incarnation differs each time the sender starts
 * @param clock the sender's cluster time
 * @param logPosition how far the sender's log is on disk, or 0 until the receiver has vouched for that disk
 * @param sentBytes entry bytes sent to the receiver so far, or 0 if this frame does not travel with them
 * @param receivedBytes the last {@code sentBytes} that came the other way
 * @param timelines the ids of those that bind the sender
 */
public record PeerFrame(
        int from,
        long incarnation,
        long clock,
        long logPosition,
        long sentBytes,
        long receivedBytes,
        List<PeerMessage> messages,
        List<Long> timelines) {

    /** The frame as it would be had its sender put only these in it. */
    public PeerFrame with(List<PeerMessage> some) {
        return new PeerFrame(from, incarnation, clock, logPosition, sentBytes, receivedBytes, some, timelines);
    }

    /** Such messages travel alone, in {@link Peers.Lane#BULK}. */
    public boolean isOfCopy() {
        return messages.size() == 1 && messages.getFirst() instanceof PeerMessage.OfCopy;
    }
}
