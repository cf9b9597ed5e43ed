package io.stillframe.range.health;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import java.util.List;

/**
 * What a node says of itself with each answer to a heartbeat.
 *
 * @param suspect whether it finds itself worse off than most of its peers
 * @param figures its {@linkplain SymptomFigure#worst worst} ones, in the order of {@link Symptom}
 * @param near the nodes that answer its heartbeats quickly
 * @param far the others that answer them
 * @param isolated those of them, and itself, that have lost over a third of their links
 * @param resentPerMillion of the packets that it has sent to the receiver, which cannot see what it misses
 */
public record HealthReport(
        Reluctance reluctance,
        boolean suspect,

        List<Long> figures,
        List<Integer> near,
        List<Integer> far,
        List<Integer> isolated,
        long resentPerMillion) {
    static final HealthReport BLANK =
            new HealthReport(Reluctance.NONE, false, List.of(), List.of(), List.of(), List.of(), 0);

    public static HealthReport read(ByteReader in) {
        return new HealthReport(
                in.readEnum(Reluctance.values()),
                in.readBoolean(),
                in.readList(ByteReader::readVarint),
                in.readList(ByteReader::readInt),
                in.readList(ByteReader::readInt),
                in.readList(ByteReader::readInt),
                in.readVarint());
    }

    public void write(ByteWriter out) {
        out.writeByte(reluctance.ordinal()).writeBoolean(suspect);
        out.writeList(figures, ByteWriter::writeVarint);
        List.of(near, far, isolated).forEach(nodes -> out.writeList(nodes, (to, node) -> to.writeVarint(node)));
        out.writeVarint(resentPerMillion);
    }

    long figureOf(Symptom symptom) {
        return symptom.ordinal() < figures.size() ? figures.get(symptom.ordinal()) : 0;
    }

    HealthReport withResent(long perMillion) {
        return new HealthReport(reluctance, suspect, figures, near, far, isolated, perMillion);
    }
}
