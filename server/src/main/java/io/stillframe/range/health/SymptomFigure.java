package io.stillframe.range.health;

/**
 * One symptom's figure. A node is judged by its {@code lasting} figure against its peers' {@code worst}. So when trouble
 * strikes all nodes at once, the first to be sure of it does not take itself for the only one.
 *
 * @param lasting leaves out any single bad moment
 * @param worst includes it
 */
public record SymptomFigure(long lasting, long worst) {
    public static final SymptomFigure NONE = new SymptomFigure(0, 0);

    public SymptomFigure {
        worst = Math.max(lasting, worst);
    }

    public static SymptomFigure of(long figure) {
        return new SymptomFigure(figure, figure);
    }
}
