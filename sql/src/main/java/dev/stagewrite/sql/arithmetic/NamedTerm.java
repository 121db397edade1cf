package dev.stagewrite.sql.arithmetic;

/** A column of a select list. */
record NamedTerm(String name, Term term) {}
