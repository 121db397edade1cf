UPDATE stagewrite_target AS t SET amount = amount + 1, note = upper(note) WHERE id % 7 = 0;
UPDATE stagewrite_target AS t SET (note, route) = (DEFAULT, {'legs': [id]}), day = day + 1 WHERE day = '2027-01-02' AND id % 3 = 0;
UPDATE stagewrite_target AS t SET amount = s.amount FROM s WHERE t.id = s.id AND s.id % 2 = 0;
UPDATE stagewrite_target AS t SET note = (SELECT max(note) FROM s WHERE s.day = t.day) WHERE id % 11 = 1;
UPDATE stagewrite_target AS t SET amount = 0 WHERE amount > (SELECT max(amount) - 3 FROM stagewrite_target);
UPDATE stagewrite_target AS t SET id = id + 1 WHERE false;
DELETE FROM stagewrite_target AS t WHERE id IN (SELECT id FROM s WHERE id % 9 = 0);
DELETE FROM stagewrite_target AS t USING s, (VALUES (1), (2)) v(n) WHERE t.id = s.id AND s.id % 13 = 0;
DELETE FROM stagewrite_target AS t WHERE id % 10 = 4 AND NOT EXISTS (FROM s WHERE s.id = t.id);
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 5) DELETE FROM stagewrite_target AS t WHERE id IN (FROM r);
MERGE INTO stagewrite_target AS t USING (FROM s WHERE id % 4 = 0) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *;
MERGE INTO stagewrite_target AS t USING (SELECT note, id FROM s WHERE id % 4 = 1) USING (id) WHEN MATCHED THEN UPDATE BY NAME WHEN NOT MATCHED THEN INSERT BY NAME;
MERGE INTO stagewrite_target AS t USING s ON t.id = s.id
  WHEN MATCHED AND s.amount IS NULL THEN DELETE
  WHEN MATCHED AND t.note = s.note THEN DO NOTHING
  WHEN MATCHED THEN UPDATE SET note = t.note || '/é/' || s.note
  WHEN NOT MATCHED AND note <> 'é' AND id % 3 = 0 THEN INSERT (id, note, route) VALUES (id, list_transform([note], lambda x: x || id)[1], route)
  WHEN NOT MATCHED BY SOURCE AND id % 5 = 0 THEN UPDATE SET amount = -amount
  WHEN NOT MATCHED BY SOURCE AND amount > 60 THEN DELETE;
MERGE INTO stagewrite_target AS t USING (VALUES (NULL::BIGINT), (5000)) v(id) ON t.id = v.id WHEN NOT MATCHED THEN INSERT DEFAULT VALUES;
MERGE INTO stagewrite_target AS t USING (SELECT id % 50 AS id FROM s) s ON t.id = s.id AND t.id % 6 = 0 WHEN MATCHED THEN DELETE;
MERGE INTO stagewrite_target AS t USING s JOIN (VALUES (7), (11)) v(n) ON s.id % 100 = n ON t.id = s.id WHEN MATCHED AND false THEN ERROR WHEN MATCHED THEN UPDATE SET amount = n;
MERGE INTO stagewrite_target AS t USING (SELECT 0 AS id WHERE false) s ON t.id = s.id WHEN NOT MATCHED BY SOURCE AND day = '2027-01-03' THEN DELETE;
TRUNCATE stagewrite_target;
MERGE INTO stagewrite_target AS t USING s ON t.id = s.id WHEN NOT MATCHED THEN INSERT;
MERGE INTO stagewrite_target AS t USING (SELECT id + 1000 AS id, {'note': note, 'amount': id} AS t FROM s) s ON t.id = s.id
  WHEN NOT MATCHED AND t.amount % 2 = 0 THEN INSERT (id, note) VALUES (id, t.note);
MERGE INTO stagewrite_target AS t USING (SELECT id::DOUBLE AS id, [-1] AS legs FROM s WHERE id % 2 = 0) route USING (id)
  WHEN NOT MATCHED THEN INSERT (id) VALUES (id)
  WHEN NOT MATCHED BY SOURCE THEN UPDATE SET note = concat(id, ' ', route.legs[1]);
