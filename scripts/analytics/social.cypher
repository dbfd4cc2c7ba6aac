CREATE NODE TABLE Person(id INT64 PRIMARY KEY, name STRING, gender STRING, age INT64, birthday DATE)
CREATE NODE TABLE Message(id INT64 PRIMARY KEY, content STRING, day INT64, length INT64)
CREATE NODE TABLE Tag(id INT64 PRIMARY KEY, name STRING)
CREATE NODE TABLE City(id INT64 PRIMARY KEY, name STRING)
CREATE NODE TABLE Country(id INT64 PRIMARY KEY, name STRING)
CREATE REL TABLE Knows(FROM Person TO Person)
CREATE REL TABLE LivesIn(FROM Person TO City)
CREATE REL TABLE PartOf(FROM City TO Country)
CREATE REL TABLE HasInterest(FROM Person TO Tag)
CREATE REL TABLE HasCreator(FROM Message TO Person)
CREATE REL TABLE HasTag(FROM Message TO Tag)
CREATE REL TABLE ReplyOf(FROM Message TO Message)
CREATE REL TABLE Likes(FROM Person TO Message, day INT64)

// LSQB 1: a long chain
MATCH (:Country)<-[:PartOf]-(:City)<-[:LivesIn]-(:Person)-[:Likes]->(:Message)<-[:ReplyOf]-(:Message)-[:HasTag]->(:Tag)
RETURN count(*)

// LSQB 2: a cycle of four
MATCH (a:Person)-[:Knows]-(b:Person), (a)<-[:HasCreator]-(:Message)-[:ReplyOf]->(:Message)-[:HasCreator]->(b) RETURN count(*)

// LSQB 3: triangles in a country
MATCH (c:Country)
MATCH (p:Person)-[:LivesIn]->(:City)-[:PartOf]->(c)
MATCH (q:Person)-[:LivesIn]->(:City)-[:PartOf]->(c)
MATCH (r:Person)-[:LivesIn]->(:City)-[:PartOf]->(c)
MATCH (p)-[:Knows]->(q)-[:Knows]->(r)<-[:Knows]-(p) RETURN count(*)

// LSQB 4: a star
MATCH (:Tag)<-[:HasTag]-(m:Message)-[:HasCreator]->(:Person), (m)<-[:Likes]-(:Person), (m)<-[:ReplyOf]-(:Message) RETURN count(*)

// LSQB 5: an inequality
MATCH (s:Tag)<-[:HasTag]-(:Message)<-[:ReplyOf]-(:Message)-[:HasTag]->(t:Tag) WHERE s.id <> t.id RETURN count(*)

// LSQB 6: friends of friends
MATCH (a:Person)-[:Knows]->(:Person)-[:Knows]->(c:Person)-[:HasInterest]->(:Tag) WHERE a.id <> c.id RETURN count(*)

// LSQB 7: optional edges
MATCH (:Tag)<-[:HasTag]-(m:Message)-[:HasCreator]->(:Person)
OPTIONAL MATCH (m)<-[:Likes]-(:Person) OPTIONAL MATCH (m)<-[:ReplyOf]-(:Message) RETURN count(*)

// LSQB 8: a negated edge
MATCH (s:Tag)<-[:HasTag]-(:Message)<-[:ReplyOf]-(c:Message)-[:HasTag]->(t:Tag)
WHERE NOT (c)-[:HasTag]->(s) AND s.id <> t.id RETURN count(*)

// LSQB 9: open triangles
MATCH (a:Person)-[:Knows]->(:Person)-[:Knows]->(c:Person)-[:HasInterest]->(:Tag)
WHERE a.age < 25 AND NOT (a)-[:Knows]->(c) AND a.id <> c.id RETURN count(*)

// study 1: most followed
MATCH (f:Person)-[:Knows]->(p:Person) RETURN p.id, p.name, count(f.id) AS n ORDER BY n DESC, p.id LIMIT 3

// study 2: city of the most followed
MATCH (f:Person)-[:Knows]->(p:Person) WITH p, count(f.id) AS n ORDER BY n DESC, p.id LIMIT 1
MATCH (p)-[:LivesIn]->(c:City)-[:PartOf]->(k:Country) RETURN p.name, n, c.name, k.name

// study 3: youngest cities
MATCH (p:Person)-[:LivesIn]->(c:City)-[:PartOf]->(k:Country) WHERE k.name = 'country3'
RETURN c.name, avg(p.age) AS age ORDER BY age, c.name LIMIT 5

// study 4: ages by country
MATCH (p:Person)-[:LivesIn]->(:City)-[:PartOf]->(k:Country) WHERE p.age >= 30 AND p.age <= 40
RETURN k.name, count(k) AS n ORDER BY n DESC, k.name LIMIT 3

// study 6: an interest by city
MATCH (p:Person)-[:HasInterest]->(t:Tag) WHERE lower(t.name) = 'tag5' AND lower(p.gender) = 'female'
WITH p MATCH (p)-[:LivesIn]->(c:City) RETURN count(p.id) AS n, c.name ORDER BY n DESC, c.name LIMIT 5

// study 8: 2-hop paths
MATCH (:Person)-[:Knows]->(:Person)-[:Knows]->(:Person) RETURN count(*)

// study 9: 2-hop paths with filters
MATCH (:Person)-[:Knows]->(b:Person)-[:Knows]->(c:Person) WHERE b.age < 50 AND c.age > 25 RETURN count(*)

// SNB 1: friends with a name
MATCH (p:Person {id: $person})-[:Knows*1..3]-(f:Person) WHERE f.name = 'name17' AND f.id <> p.id
RETURN DISTINCT f.id ORDER BY f.id LIMIT 20

// SNB 2: recent messages of friends
MATCH (:Person {id: $person})-[:Knows]-(f:Person)<-[:HasCreator]-(m:Message) WHERE m.day <= 900
RETURN f.id, f.name, m.id, m.content, m.day ORDER BY m.day DESC, m.id LIMIT 20

// SNB 4: new topics
MATCH (:Person {id: $person})-[:Knows]-(:Person)<-[:HasCreator]-(m:Message)-[:HasTag]->(t:Tag)
WITH DISTINCT t, m
WITH t, sum(CASE WHEN m.day >= 800 THEN 1 ELSE 0 END) AS n, sum(CASE WHEN m.day < 800 THEN 1 ELSE 0 END) AS old
WHERE n > 0 AND old = 0 RETURN t.name, n ORDER BY n DESC, t.name LIMIT 10

// SNB 6: tags that occur together
MATCH (p:Person {id: $person})-[:Knows*1..2]-(f:Person) WHERE f.id <> p.id WITH DISTINCT f
MATCH (f)<-[:HasCreator]-(m:Message)-[:HasTag]->(:Tag {name: 'Tag5'}), (m)-[:HasTag]->(t:Tag) WHERE t.name <> 'Tag5'
RETURN t.name, count(m) AS n ORDER BY n DESC, t.name LIMIT 10

// SNB 7: recent likes
MATCH (:Person {id: $person})<-[:HasCreator]-(:Message)<-[l:Likes]-(f:Person)
RETURN f.id, max(l.day) AS day ORDER BY day DESC, f.id LIMIT 20

// SNB 9: recent messages within 2 hops
MATCH (p:Person {id: $person})-[:Knows*1..2]-(f:Person) WHERE f.id <> p.id WITH DISTINCT f
MATCH (f)<-[:HasCreator]-(m:Message) WHERE m.day < 900 RETURN f.id, f.name, m.id, m.content, m.day
ORDER BY m.day DESC, m.id LIMIT 20

// SNB 10: recommended friends
MATCH (p:Person {id: $person})-[:Knows]-(:Person)-[:Knows]-(f:Person)
WHERE f.id <> p.id AND f.birthday >= date('1995-01-01') AND NOT (p)-[:Knows]-(f) WITH DISTINCT p, f
OPTIONAL MATCH (f)<-[:HasCreator]-(m:Message)-[:HasTag]->(:Tag)<-[:HasInterest]-(p)
RETURN f.id, count(DISTINCT m) AS n ORDER BY n DESC, f.id LIMIT 10

// SNB 13: a shortest path
MATCH p = shortestPath((:Person {id: $person})-[:Knows*]-(:Person {id: 77777})) RETURN length(p)
// in Kuzu
MATCH (:Person {id: $person})-[p:Knows* SHORTEST 1..30]-(:Person {id: 77777}) RETURN length(p)
