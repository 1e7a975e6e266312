// What page.js gives calls.js.
declare const $: (id: string) => HTMLInputElement;
declare const el: (tag: string, className: string, ...children: (Node | string)[]) => HTMLElement;
declare const count: (n: number) => string;
declare const state: (name: string) => HTMLElement;
declare const get: (path: string, ms?: number) => Promise<Response>;
