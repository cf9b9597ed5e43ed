package io.stillframe.backup.api;

import io.stillframe.protocol.Call;
import java.util.List;

/** How a switchover tells the new source which Redis libraries may be inside transactions. Any node's gateway answers them. */
public final class TopicCalls {
    private TopicCalls() {}

    /** Only gateways know what it means. */
    public record RedisTopic(String sender, String kind) {}

    /** For a paused source. */
    public record ListTopics() implements Call<Topics> {}

    public record Topics(List<RedisTopic> topics) {}

    /** For its standby, which is to open with the source's state at {@code asOf}. */
    public record InheritTopics(long asOf, List<RedisTopic> topics) implements Call<Call.Ok> {}
}
